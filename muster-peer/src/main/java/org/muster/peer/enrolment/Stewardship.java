package org.muster.peer.enrolment;

import java.io.IOException;
import java.nio.file.Path;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.Records;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Statement;

/** What one steward does, offline. Each method gives the record as it now stands in its file. */
public record Stewardship(Charter charter, SigningKey key) {
  public static Stewardship open(Path charterFile, Path keyFile) throws IOException {
    Charter charter = PublicFiles.charter(charterFile).charter();
    SigningKey key = SigningKey.read(keyFile);
    if (charter.getStewardsList().stream()
        .noneMatch(steward -> steward.getPublicKey().equals(key.publicKey()))) {
      throw new IOException(keyFile + " is not the key of any steward in " + charterFile + ".");
    }
    return new Stewardship(charter, key);
  }

  public SignedRecord sign(Path file) throws IOException {
    SiteRecords records = PublicFiles.records(file);
    SignedRecord record = records.getRecords(0);
    Statement statement = Records.statementOf(record);
    if (records.getRecordsCount() > 1 || !(statement.hasAdmission() || statement.hasExpulsion())) {
      throw new IOException("Stewards sign only requests and expulsions, and this is neither.");
    }
    if (!statement.getPact().equals(Records.pactOf(charter))) {
      throw new IOException(file + " was made for another charter than yours.");
    }
    if (statement.hasAdmission()) {
      SiteDetails details = statement.getAdmission().getDetails();
      CharterRules.check(details);
      if (!Records.isSignedBy(record, details.getPublicKey())) {
        throw new IOException(file + " is not signed by the key that it asks you to admit.");
      }
    }
    return signInto(file, record);
  }

  public SignedRecord expel(String site, String reason, Path file) throws IOException {
    return signInto(file, new Records(charter).expulsion(site, reason));
  }

  private SignedRecord signInto(Path file, SignedRecord record) throws IOException {
    SignedRecord signed = Records.sign(record, key);
    PublicFiles.write(file, Records.alone(signed));
    return signed;
  }
}
