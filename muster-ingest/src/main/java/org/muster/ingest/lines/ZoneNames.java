package org.muster.ingest.lines;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/**
 * The zones that lines state. The JDK's parser is not used for abbreviations, since it takes each
 * for a region: its CET is two hours ahead in summer, and its IST is India's or another's.
 */
final class ZoneNames {
  /** The usual meaning comes first. */
  private static final ImmutableListMultimap<String, String> COMMON_OFFSETS =
      ImmutableListMultimap.<String, String>builder()
          .putAll("AEDT", "+11")
          .putAll("AEST", "+10")
          .putAll("BST", "+1", "+6")
          .putAll("CDT", "-5")
          .putAll("CEST", "+2")
          .putAll("CET", "+1")
          .putAll("CST", "-6", "+8")
          .putAll("EDT", "-4", "+11")
          .putAll("EEST", "+3")
          .putAll("EET", "+2")
          .putAll("EST", "-5", "+10")
          .putAll("HKT", "+8")
          .putAll("IST", "+05:30", "+2", "+1")
          .putAll("JST", "+9")
          .putAll("KST", "+9")
          .putAll("MDT", "-6")
          .putAll("MSK", "+3")
          .putAll("MST", "-7", "+8")
          .putAll("NZDT", "+13")
          .putAll("NZST", "+12")
          .putAll("PDT", "-7")
          .putAll("PST", "-8", "+8", "+5")
          .putAll("SGT", "+8")
          .build();

  /** With the rest of the tz database's, of which several are likely names of hosts. */
  private static final ImmutableListMultimap<String, String> OFFSETS =
      ImmutableListMultimap.<String, String>builder()
          .putAll(COMMON_OFFSETS)
          .putAll("ACDT", "+10:30")
          .putAll("ACST", "+09:30")
          .putAll("ADT", "-3")
          .putAll("AKDT", "-8")
          .putAll("AKST", "-9")
          .putAll("AST", "-4", "+3")
          .putAll("AWST", "+8")
          .putAll("CAT", "+2")
          .putAll("ChST", "+10")
          .putAll("EAT", "+3")
          .putAll("HDT", "-9")
          .putAll("HST", "-10")
          .putAll("IDT", "+3")
          .putAll("MEST", "+2")
          .putAll("MET", "+1")
          .putAll("NDT", "-02:30")
          .putAll("NST", "-03:30")
          .putAll("PKT", "+5")
          .putAll("SAST", "+2")
          .putAll("SST", "-11", "+8")
          .putAll("WAT", "+1")
          .putAll("WEST", "+1")
          .putAll("WET", "+0")
          .putAll("WIB", "+7")
          .putAll("WIT", "+9", "+7")
          .putAll("WITA", "+8")
          .build();

  /** Cuba's CST and CDT are an hour off. Listed above, they would be chosen for New York too. */
  private static final ImmutableSet<String> CUBA = ImmutableSet.of("America/Havana", "Cuba");

  private static final ImmutableSet<String> WITHOUT_A_USUAL_MEANING = ImmutableSet.of("CST", "IST");

  /** Matches the abbreviations that Cisco's punctuation is enough to tell from a host's name. */
  static final String COMMON = String.join("|", COMMON_OFFSETS.keySet());

  /** Matches any of the abbreviations. */
  static final String ANY = String.join("|", OFFSETS.keySet());

  private ZoneNames() {}

  static boolean isUnknown(String name) {
    return !OFFSETS.containsKey(name) && !name.startsWith("UTC") && !name.startsWith("GMT");
  }

  static boolean hasAUsualMeaning(String name) {
    return OFFSETS.containsKey(name) && !WITHOUT_A_USUAL_MEANING.contains(name);
  }

  /** Returns whether the given zone has one of an abbreviation's meanings at that time. */
  static boolean fits(String name, LocalDateTime local, ZoneId given) {
    return meanings(name, given).stream()
        .anyMatch(meaning -> given.getRules().isValidOffset(local, meaning));
  }

  private static List<ZoneOffset> meanings(String name, ZoneId given) {
    if (CUBA.contains(given.getId()) && (name.equals("CST") || name.equals("CDT"))) {
      return List.of(ZoneOffset.ofHours(name.equals("CST") ? -5 : -4));
    }
    return OFFSETS.get(name).stream().map(ZoneOffset::of).toList();
  }

  /** Returns the stated zone. Of an abbreviation's meanings, the given zone may choose one. */
  static ZoneId zone(String stated, LocalDateTime local, ZoneId given) {
    List<ZoneOffset> meanings = meanings(stated, given);
    for (ZoneOffset meaning : meanings) {
      if (given.getRules().isValidOffset(local, meaning)) {
        return meaning;
      }
    }
    if (WITHOUT_A_USUAL_MEANING.contains(stated)) {
      throw new MalformedException(
          DropReason.BAD_VALUE,
          "several zones are called " + stated + "; give the device's time zone");
    }
    try {
      return meanings.isEmpty() ? ZoneId.of(stated) : meanings.getFirst();
    } catch (DateTimeException e) {
      throw new MalformedException(DropReason.BAD_VALUE, "'" + stated + "' is no time zone");
    }
  }
}
