package org.muster.peer.enrolment;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.muster.core.files.DurableFiles;
import org.muster.core.identity.Signatures;
import org.muster.core.roster.Charter;
import org.muster.core.roster.RecordSet;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Steward;

/**
 * Reads and writes the public files of enrolment: charters, site details and records. A file of the
 * wrong kind gives an error that says so.
 */
public final class PublicFiles {
  private PublicFiles() {}

  /** The roster that the charter founds. */
  public static Roster charter(Path file) throws IOException {
    return Roster.founding(read(file, Charter.parser(), "a charter", one -> one.getVersion() > 0));
  }

  public static Steward steward(Path file) throws IOException {
    return read(
        file,
        Steward.parser(),
        "what `muster steward init` wrote",
        one -> Signatures.isPublicKey(one.getPublicKey()));
  }

  public static SiteDetails site(Path file) throws IOException {
    return read(
        file,
        SiteDetails.parser(),
        "what `muster site init` wrote",
        one -> Signatures.isPublicKey(one.getPublicKey()));
  }

  public static SiteRecords records(Path file) throws IOException {
    return read(file, SiteRecords.parser(), "a record", one -> one.getRecordsCount() > 0);
  }

  /** Reads a file that holds one site's records, or the expulsions of several sites. */
  public static List<SiteRecords> allRecords(Path file) throws IOException {
    try {
      return parseRecords(ByteString.copyFrom(Files.readAllBytes(file)));
    } catch (InvalidProtocolBufferException malformed) {
      throw new IOException(file + " is not a record, or is damaged.", malformed);
    }
  }

  /** Parses the bytes of a file that {@link #allRecords} reads. */
  public static List<SiteRecords> parseRecords(ByteString bytes)
      throws InvalidProtocolBufferException {
    // Only one site's records have a second field.
    boolean isOneSite = UnknownFieldSet.parseFrom(bytes).hasField(SiteRecords.RECORDS_FIELD_NUMBER);
    List<SiteRecords> sites =
        isOneSite
            ? List.of(SiteRecords.parseFrom(bytes))
            : RecordSet.parseFrom(bytes).getSitesList();
    if (sites.isEmpty() || sites.stream().anyMatch(site -> site.getRecordsCount() == 0)) {
      throw new InvalidProtocolBufferException("there is no record");
    }
    return sites;
  }

  /** Writes a file atomically, so that a crash leaves either the old content or the new. */
  public static void write(Path file, MessageLite content) throws IOException {
    DurableFiles.replace(file, content.toByteString());
  }

  private static <T> T read(Path file, Parser<T> parser, String what, Predicate<T> plausible)
      throws IOException {
    try {
      T content = parser.parseFrom(Files.readAllBytes(file));
      if (plausible.test(content)) {
        return content;
      }
      throw new IOException(file + " is not " + what + ".");
    } catch (InvalidProtocolBufferException malformed) {
      throw new IOException(file + " is not " + what + ", or is damaged.", malformed);
    }
  }
}
