package org.muster.core.roster;

import static org.muster.core.roster.CharterRules.require;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.RosterEntry.Entry;
import org.muster.core.roster.Statement.KindCase;

/**
 * Checks one site's records against the charter. The result depends on nothing else, so every peer
 * gets the same one, and the peers of one process share it. Thread-safe.
 */
final class RecordValidator {
  private static final int MAX_RECORDS_BYTES = 20_000;

  private final Charter charter;
  private final ByteString pact;
  private final ImmutableMap<String, SiteDetails> founders;
  private final Cache<SiteRecords, RosterEntry> accepted =
      CacheBuilder.newBuilder().weakValues().build();

  RecordValidator(Charter charter) {
    CharterRules.check(charter);
    this.charter = charter;
    this.pact = Records.pactOf(charter);
    this.founders = Maps.uniqueIndex(charter.getFoundersList(), SiteDetails::getSite);
  }

  /**
   * Checks the records and returns their entry. Throws {@link InvalidRecordException} if any is
   * invalid.
   */
  RosterEntry examine(SiteRecords records) {
    return entry(records, true);
  }

  /**
   * Returns the entry for records that this peer checked before it stored them. Signatures are not
   * checked again.
   */
  RosterEntry recall(SiteRecords records) {
    return entry(records, false);
  }

  private RosterEntry entry(SiteRecords records, boolean checkSignatures) {
    RosterEntry known = accepted.getIfPresent(records);
    if (known != null) {
      return known;
    }
    Map<KindCase, Entry> entries = entries(records);
    Entry admission = entries.get(KindCase.ADMISSION);
    SiteDetails details =
        admission == null
            ? founders.get(records.getSite())
            : admission.statement().getAdmission().getDetails();
    for (Entry entry : entries.values()) {
      checkContent(entry.statement(), admission == null ? 0 : admission.rank());
      if (checkSignatures) {
        checkSignatures(entry, details);
      }
    }
    RosterEntry entry =
        new RosterEntry(
            records.getSite(),
            details,
            admission,
            entries.get(KindCase.MOVE),
            entries.get(KindCase.RESIGNATION),
            entries.get(KindCase.EXPULSION));
    accepted.put(records, entry);
    return entry;
  }

  private Map<KindCase, Entry> entries(SiteRecords records) {
    CharterRules.checkName("site's name", records.getSite());
    require(records.getRecordsCount() > 0, "there is no record");
    require(records.getSerializedSize() <= MAX_RECORDS_BYTES, "the records are too large");
    Map<KindCase, Entry> entries = new EnumMap<>(KindCase.class);
    for (SignedRecord record : records.getRecordsList()) {
      Statement statement = Records.statementOf(record);
      require(statement.getPact().equals(pact), "the record belongs to another pact");
      require(statement.getSite().equals(records.getSite()), "the record is about another site");
      Entry earlier = entries.put(statement.getKindCase(), new Entry(record, statement));
      require(earlier == null, "there are two records of one kind");
    }
    return entries;
  }

  private static void checkContent(Statement statement, long generation) {
    switch (statement.getKindCase()) {
      case ADMISSION -> {
        SiteDetails details = statement.getAdmission().getDetails();
        CharterRules.check(details);
        require(details.getSite().equals(statement.getSite()), "the record names two sites");
        require(generation > 0, "an admission's generation starts at 1");
      }
      case MOVE -> {
        Statement.Move move = statement.getMove();
        CharterRules.checkLink(move.getAddress(), move.getLinkMegabits());
        require(move.getGeneration() == generation, "the move belongs to another admission");
      }
      case RESIGNATION ->
          require(
              statement.getResignation().getGeneration() == generation,
              "the resignation belongs to another admission");
      case EXPULSION -> {}
      case KIND_NOT_SET -> throw new InvalidRecordException("the record is of an unknown kind");
    }
  }

  private void checkSignatures(Entry entry, @Nullable SiteDetails details) {
    KindCase kind = entry.statement().getKindCase();
    if (kind != KindCase.EXPULSION) {
      require(
          details != null && Records.isSignedBy(entry.signed(), details.getPublicKey()),
          "the record is not signed with the site's key");
    }
    if (kind == KindCase.ADMISSION || kind == KindCase.EXPULSION) {
      long signed = Records.stewardsWhoSigned(entry.signed(), charter);
      require(
          signed >= charter.getSignaturesNeeded(),
          "the record has %d of the %d stewards' signatures that it needs",
          signed,
          charter.getSignaturesNeeded());
    }
  }
}
