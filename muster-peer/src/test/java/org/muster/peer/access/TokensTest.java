package org.muster.peer.access;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.configuration.SiteConfiguration.Api;

class TokensTest {
  @TempDir Path folder;

  @Test
  void aTokenWorksFromItsMakingToItsRevocationAndIsNeverStored() throws IOException {
    TokenFile file = new TokenFile(folder.resolve("tokens"));
    Callers callers = new Callers(Tokens.sha256("secret"), file);
    assertThat(callers.find("guess")).isEmpty();

    String alice = file.add("alice", Set.of(Right.ASK));
    String sensor = file.add("sensor", Set.of(Right.INGEST));
    assertThat(callers.find(alice)).contains(new Caller("alice", Set.of(Right.ASK)));
    assertThat(Files.readString(file.path())).doesNotContain(alice);
    assertThat(callers.find(Tokens.sha256(alice))).isEmpty();

    file.revoke("alice");
    assertThat(callers.find(alice)).isEmpty();
    assertThat(callers.find(sensor)).isPresent();

    Files.writeString(file.path(), "half a line", APPEND);
    assertThat(callers.find(sensor)).isEmpty();
    assertThat(callers.find("secret").orElseThrow().rights()).contains(Right.ADMINISTER);
  }

  /** The name leaves room for that of the lock, but not for that of a draft. */
  @Test
  void aTokenIsRevokedThoughNoNewFileCanBeWritten() throws IOException {
    TokenFile first = new TokenFile(folder.resolve("tokens"));
    String alice = first.add("alice", Set.of(Right.ASK));
    String alicea = first.add("alice.a", Set.of(Right.ASK));
    TokenFile file = new TokenFile(Files.move(first.path(), folder.resolve("t".repeat(240))));
    Files.setLastModifiedTime(file.path(), FileTime.fromMillis(0));
    Callers callers = new Callers("", file);

    file.revoke("alice");

    assertThat(callers.find(alice)).isEmpty();
    assertThat(callers.find(alicea)).isPresent();
  }

  @Test
  void limitsOutlastOtherChangesAndAnExpiredTokenIsAsIfRevoked() throws IOException {
    TokenFile file = new TokenFile(folder.resolve("tokens"));
    Callers callers = new Callers("", file);
    String live =
        file.add("live", Set.of(Right.ASK), new TokenLimits(Instant.now().plusSeconds(3_600), 25));
    String old = file.add("old", Set.of(Right.ASK), new TokenLimits(Instant.now(), null));
    file.add("plain", Set.of(Right.ASK));

    assertThat(callers.find(live)).isPresent();
    assertThat(callers.percentOf("live")).contains(25);
    assertThat(callers.percentOf("plain")).isEmpty();
    assertThat(callers.find(old)).isEmpty();
    assertThat(callers.named("old")).isEmpty();
  }

  /** A change of a file's owner, for one, changes neither its size nor its time. */
  @Test
  void aFileThatCouldNotBeReadIsReadAgain() throws IOException {
    TokenFile file = new TokenFile(folder.resolve("tokens"));
    Callers callers = new Callers(Tokens.sha256("secret"), file);
    String alice = file.add("alice", Set.of(Right.ASK));
    String text = Files.readString(file.path());
    FileTime time = Files.getLastModifiedTime(file.path());
    Files.setLastModifiedTime(Files.writeString(file.path(), "?".repeat(text.length())), time);
    assertThat(callers.find(alice)).isEmpty();

    Files.setLastModifiedTime(Files.writeString(file.path(), text), time);
    assertThat(callers.find(alice)).isPresent();
  }

  @Test
  void aNameIsPlainAndBelongsToOneToken() throws IOException {
    TokenFile file = new TokenFile(folder.resolve("tokens"));
    file.add("alice", Set.of(Right.ASK));
    for (String name : new String[] {"alice", "operator", "bob administer", "#bob"}) {
      assertThatIOException().isThrownBy(() -> file.add(name, Set.of(Right.ASK)));
    }
    assertThatIOException().isThrownBy(() -> file.revoke("bob"));
  }

  @Test
  void aServerWithoutTlsStaysOnLoopback() throws IOException {
    HostAndPort local = HostAndPort.fromString("127.0.0.1:8400");
    HostAndPort everywhere = HostAndPort.fromString("0.0.0.0:8400");
    Api plain = new Api(local, "", null, null, null, null);

    assertThat(ClientTls.forServer(local, plain)).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> ClientTls.forServer(everywhere, plain))
        .withMessageContaining("tls_certificate");
  }
}
