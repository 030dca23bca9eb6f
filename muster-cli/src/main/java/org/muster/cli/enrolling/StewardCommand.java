package org.muster.cli.enrolling;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.muster.core.identity.Signatures;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.Steward;
import org.muster.peer.enrolment.PublicFiles;
import org.muster.peer.enrolment.RecordText;
import org.muster.peer.enrolment.Stewardship;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "steward", description = "Sign admissions and expulsions. No network is needed.")
public final class StewardCommand {
  @Spec private CommandSpec spec;

  @Command(description = "Make a steward's key in this folder.")
  void init(@Parameters(paramLabel = "NAME") String name) throws IOException {
    CharterRules.checkName("steward's name", name);
    SigningKey key = SigningKey.generate();
    key.write(Path.of(name + ".key"));
    PublicFiles.write(
        Path.of(name + ".steward"),
        Steward.newBuilder().setName(name).setPublicKey(key.publicKey()).build());
    out().println(name + ", key " + Signatures.fingerprint(key.publicKey()));
    out()
        .printf("Keep %s.key secret. Send %s.steward to whoever writes the charter.%n", name, name);
  }

  @Command(description = "Add your signature to a request or an expulsion, in its file.")
  void sign(@Mixin Signer signer, @Parameters(paramLabel = "FILE") Path file) throws IOException {
    Stewardship steward = signer.open();
    out().println(RecordText.of(steward.sign(file), steward.charter()));
  }

  @Command(description = "Write and sign an expulsion, for other stewards to sign too.")
  void expel(
      @Mixin Signer signer,
      @Option(names = "--reason", required = true, description = "Every member can read it.")
          String reason,
      @Parameters(paramLabel = "SITE") String site)
      throws IOException {
    CharterRules.checkName("site's name", site);
    Stewardship steward = signer.open();
    Path file = Path.of(site + ".expulsion");
    out().println(RecordText.of(steward.expel(site, reason, file), steward.charter()));
    out().println("Once enough have signed, run `muster pact publish " + file + "` at any member.");
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }

  static final class Signer {
    @Option(names = "--key", required = true, description = "Your private key.")
    private Path key;

    @Option(names = "--charter", description = "The pact's charter. Default: ./charter.")
    private Path charter = Path.of("charter");

    Stewardship open() throws IOException {
      return Stewardship.open(charter, key);
    }
  }
}
