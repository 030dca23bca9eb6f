package org.muster.ingest.progress;

import static java.util.stream.Collectors.toSet;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.store.batches.HoldCause;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHashes;

/**
 * A sample is known by its datagram, wherever that lies. But release 0.2.0 knew those of a raw
 * sFlow file by their places in it, and they keep those names.
 */
final class RawSamples {
  private record Texts(String inFile, String withoutCopies, String own) {}

  private final Map<Long, Texts> byNumber = new HashMap<>();

  RawSamples(List<SentRecord> records) {
    for (SentRecord sent : records) {
      if (!sent.getOwnText().isEmpty()) {
        byNumber.put(
            sent.getNumber(),
            new Texts(sent.getText(), sent.getTextWithoutCopies(), sent.getOwnText()));
      }
    }
  }

  /** Gives each sample the text under which the site has it, or is to have it. */
  Offer name(Offer offer, RecordHashes site) throws SQLException {
    if (byNumber.isEmpty()) {
      return offer;
    }
    Set<Long> sought =
        byNumber.values().stream()
            .flatMap(texts -> Stream.of(texts.inFile(), texts.withoutCopies()))
            .flatMap(text -> hashes(offer, text))
            .collect(toSet());
    Set<Long> known =
        site.importedOriginals(sought, offer.log()).stream().map(RecordHash::hash).collect(toSet());
    List<FileRecord> named = new ArrayList<>();
    for (FileRecord record : offer.records()) {
      Texts texts = byNumber.get(record.number());
      if (texts == null || hashes(offer, texts.inFile()).anyMatch(known::contains)) {
        named.add(record);
        continue;
      }
      FileRecord own =
          new FileRecord(
              record.number(), texts.own(), record.cut(), record.rows(), record.remarks());
      // Either the file has grown by this sample, or the stored one lacked only the copies.
      boolean mayRepeat = hashes(offer, texts.withoutCopies()).anyMatch(known::contains);
      named.add(mayRepeat ? own.heldAs(HoldCause.REPEATED_RECORDS, "") : own);
    }
    return offer.with(named);
  }

  /** The file may have been imported before its device was named. */
  private static Stream<Long> hashes(Offer offer, String text) {
    long hash = offer.scope() ^ FileRecord.hash(text);
    return Stream.of(hash, hash ^ offer.renaming());
  }
}
