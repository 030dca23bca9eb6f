package org.muster.core.transport.netty;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.muster.core.identity.Notary;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;

/**
 * Who this peer is, and whom it lets in.
 *
 * <p>A site proves its name by signing, with its key in the roster, the TLS certificate that it
 * shows. A copied proof is worthless without that certificate's private key.
 */
public record Credentials(Notary notary, Directory directory) {
  private static final String PURPOSE = "link";

  String site() {
    return directory.site();
  }

  Roster roster() {
    return directory.get();
  }

  ByteString prove(ByteString certificate) {
    return notary.sign(PURPOSE, claim(site(), certificate));
  }

  /** The member that sent this hello from behind this certificate, if it is one. */
  Optional<Member> identify(Hello hello, ByteString certificate) {
    Optional<Member> member = check(hello, certificate);
    if (member.isPresent() || roster().hasDeparted(hello.getSite())) {
      return member;
    }
    // It may have been admitted, or have changed its key, more recently than gossip has come here.
    return directory.introduced(hello.getRecords()) ? check(hello, certificate) : Optional.empty();
  }

  private Optional<Member> check(Hello hello, ByteString certificate) {
    ByteString claim = claim(hello.getSite(), certificate);
    return roster()
        .find(hello.getSite())
        .filter(member -> notary.verify(member.publicKey(), PURPOSE, claim, hello.getProof()));
  }

  /** A certificate's encoding states its own length, so the two parts cannot be confused. */
  private static ByteString claim(String site, ByteString certificate) {
    return certificate.concat(ByteString.copyFromUtf8(site));
  }
}
