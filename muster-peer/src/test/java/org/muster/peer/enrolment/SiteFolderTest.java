package org.muster.peer.enrolment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Steward;
import org.muster.testkit.Syncs;

class SiteFolderTest {
  @TempDir Path root;
  private final SigningKey steward = SigningKey.generate();

  @Test
  void aNewSitesFilesAndTheirNamesAreSynced() throws IOException {
    Path folder = root.resolve("clinic");
    List<Path> synced = Syncs.under(root, () -> create("clinic"));
    assertThat(synced)
        .startsWith(root)
        .containsSequence(folder.resolve("site.key"), folder)
        .containsSequence(folder.resolve("token"), folder)
        .containsSequence(folder.resolve("muster.toml"), folder);

    synced =
        Syncs.under(
            root, () -> PublicFiles.write(folder.resolve("charter"), Charter.getDefaultInstance()));
    assertThat(synced).hasSize(2).endsWith(folder);
  }

  @Test
  void theLastRecordsOfASiteThatHasLeftNameEveryKeyThatItHad() throws IOException {
    Charter charter = enrolClinic();
    List<ByteString> keys = new ArrayList<>();
    for (int admission = 0; admission < 3; admission++) {
      SiteRecords signed = Records.alone(Records.sign(clinic().request(admission > 0), steward));
      keys.add(clinic().join(signed).publicKey());
    }

    Roster roster = Roster.founding(charter).with(List.of(clinic().resignation()));
    assertThat(roster.hasDeparted("clinic")).isTrue();
    assertThat(roster.everyKey().get("clinic")).hasSize(3).containsExactlyElementsOf(keys);
  }

  @Test
  void theRosterKeepsAKeyThatALaterAdmissionDoesNotName() throws IOException {
    Charter charter = enrolClinic();
    SiteRecords first = Records.alone(Records.sign(clinic().request(false), steward));
    ByteString firstKey = clinic().join(first).publicKey();
    SigningKey nextKey = SigningKey.generate();
    SiteDetails details =
        PublicFiles.site(root.resolve("clinic/clinic.site")).toBuilder()
            .setPublicKey(nextKey.publicKey())
            .build();
    SiteRecords second =
        Records.alone(
            Records.sign(new Records(charter).request(details, Long.MAX_VALUE, nextKey), steward));

    Roster roster = Roster.founding(charter).with(List.of(first)).with(List.of(second));
    assertThat(roster.everyKey().get("clinic")).contains(firstKey);
  }

  @Test
  void aNewKeyThatAWrongClockHasOutrankedIsKnownForThatAndCanBeAskedForAgain() throws IOException {
    Charter charter = enrolClinic();
    long nextYear = Instant.now().getEpochSecond() + 365 * 86_400;
    SigningKey stolen = SigningKey.generate();
    SiteDetails details =
        PublicFiles.site(root.resolve("clinic/clinic.site")).toBuilder()
            .setPublicKey(stolen.publicKey())
            .build();
    SiteRecords first =
        Records.alone(
            Records.sign(new Records(charter).request(details, nextYear, stolen), steward));
    Roster roster = Roster.founding(charter).with(List.of(first));
    assertThat(roster.outranks(first)).isFalse();

    SiteFolder site = clinic();
    assertThat(roster.outranks(Records.alone(Records.sign(site.request(false), steward)))).isTrue();
    site.supersede(nextYear);
    assertThat(roster.outranks(Records.alone(Records.sign(site.request(false), steward))))
        .isFalse();
  }

  @Test
  void aMoveFromARestoredFolderCountsThoughTheSiteWasAdmittedAgainSince() throws IOException {
    Charter charter = enrolClinic();
    clinic().join(admission(charter, 1_000));
    clinic().move("new.example:7400", 0);
    SiteRecords own = PublicFiles.records(root.resolve("clinic/admission"));
    Directory directory = new Directory("clinic", Roster.founding(charter).with(List.of(own)));
    OwnMove.uphold(own, SigningKey.read(root.resolve("clinic/site.key")), directory);

    directory.learn(List.of(admission(charter, 2_000)));
    assertThat(directory.get().find("clinic").orElseThrow().address())
        .isEqualTo("new.example:7400");
    directory.learn(List.of(admission(charter, Instant.now().getEpochSecond() + 60)));
    assertThat(directory.get().find("clinic").orElseThrow().address())
        .as("an admission that came after the move")
        .isEqualTo("clinic.example:7400");
  }

  @Test
  void aMoveOutlastsAnAdmissionThatWasAskedForBeforeIt() throws IOException {
    Charter charter = enrolClinic();
    clinic().join(admission(charter, 1_000));
    clinic().move("new.example:7400", 0);

    assertThat(clinic().join(admission(charter, 2_000)).address()).isEqualTo("new.example:7400");
    assertThat(clinic().join(admission(charter, Instant.now().getEpochSecond() + 60)).address())
        .isEqualTo("clinic.example:7400");
  }

  @Test
  void onlyTheOperatorsLaterMoveLeavesAMachineBehind() throws IOException {
    Charter charter = enrolClinic();
    clinic().join(admission(charter, 1_000));
    clinic().move("new.example:7400", 0);
    Path file = root.resolve("clinic/admission");
    Roster own = Roster.founding(charter).with(List.of(PublicFiles.records(file)));
    Directory directory = new Directory("clinic", own);
    var superseded = OwnMove.whenSuperseded(directory);

    SigningKey key = SigningKey.read(root.resolve("clinic/site.key"));
    directory.learn(
        List.of(
            Records.declare(
                own, own.find("clinic").orElseThrow(), move -> move.setGiant(true), key.notary())));
    assertThat(superseded).isNotDone();
    for (int move = 0; move < 2; move++) {
      clinic().move("new.example:7400", 0);
    }
    directory.learn(List.of(PublicFiles.records(file)));
    assertThat(superseded).isCompletedWithValue("new.example:7400");
  }

  @Test
  void aResignationFromSuchAFolderIsKnownToBeVoid() throws IOException {
    Charter charter = enrolClinic();
    clinic().join(admission(charter, 1_000));
    SiteRecords later = admission(charter, 2_000);
    Roster roster = Roster.founding(charter).with(List.of(later));
    assertThat(roster.ignoresResignation(clinic().resignation())).isTrue();

    clinic().join(later);
    assertThat(roster.ignoresResignation(clinic().resignation())).isFalse();
    assertThat(roster.ignoresResignation(later)).isFalse();
  }

  private SiteRecords admission(Charter charter, long generation) throws IOException {
    SiteDetails details = PublicFiles.site(root.resolve("clinic/clinic.site"));
    SigningKey key = SigningKey.read(root.resolve("clinic/site.key"));
    return Records.alone(
        Records.sign(new Records(charter).request(details, generation, key), steward));
  }

  private Charter enrolClinic() throws IOException {
    Charter charter =
        Charter.newBuilder()
            .setVersion(CharterRules.VERSION)
            .setSignaturesNeeded(1)
            .addStewards(Steward.newBuilder().setName("ada").setPublicKey(steward.publicKey()))
            .addFounders(create("college"))
            .build();
    create("clinic");
    PublicFiles.write(root.resolve("clinic/charter"), charter);
    return charter;
  }

  private SiteFolder clinic() throws IOException {
    return new SiteFolder(root.resolve("clinic/muster.toml"));
  }

  private SiteDetails create(String name) throws IOException {
    HostAndPort address = HostAndPort.fromParts(name + ".example", 7400);
    SiteDetails details =
        SiteDetails.newBuilder()
            .setSite(name)
            .setKind("cert")
            .setRegion("eu")
            .setAddress(address.toString())
            .setLinkMegabits(100)
            .build();
    List<String> contacts = List.of("college.example:7400");
    return new NewSite(details, Path.of("state"), address, address, address, contacts, List.of())
        .writeInto(root.resolve(name));
  }
}
