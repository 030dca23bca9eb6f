package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import org.muster.core.identity.Notary;
import org.muster.core.roster.Directory;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Stewards;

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

  /**
   * Returns the member that sent this hello with this TLS certificate, or empty if the sender is
   * not a member.
   *
   * @param isContact whether this peer dialled the sender by its address alone
   */
  Optional<Member> identify(Hello hello, ByteString certificate, boolean isContact) {
    Optional<Member> member = check(hello, certificate);
    if (member.isPresent()) {
      return member;
    }
    // The sender's admission or new key may be too recent for gossip to have brought it here.
    boolean accepted =
        isContact
            ? directory.introducedByContact(hello.getRecords())
            : directory.introduced(hello.getRecords());
    return accepted ? check(hello, certificate) : Optional.empty();
  }

  /**
   * The signed records of a departed site, if this hello is really from that site, and otherwise
   * nothing. They are how an expelled peer finds out.
   */
  ByteString recordsForDeparted(Hello hello, ByteString certificate) {
    return roster()
        .lastKeyOf(hello.getSite())
        .filter(key -> isProved(hello, certificate, key))
        .flatMap(_ -> roster().recordsOf(hello.getSite()))
        .map(SiteRecords::toByteString)
        .orElse(ByteString.EMPTY);
  }

  /**
   * A member's records, if its operator has signed a move that the sender of this hello lacks. They
   * are how a machine that was left behind finds out.
   */
  Optional<ByteString> laterMove(Hello hello) throws InvalidProtocolBufferException {
    long shown = Records.placementIn(SiteRecords.parseFrom(hello.getRecords()));
    if (roster().placementOf(hello.getSite()) > shown) {
      // The sender may hold a later admission, which voids that move.
      directory.introduced(hello.getRecords());
    }
    return roster()
        .recordsOf(hello.getSite())
        .filter(known -> Records.placementIn(known) > shown)
        .map(SiteRecords::toByteString);
  }

  /**
   * The latest amendment, if this hello is really from a site whose admission it voids. No member
   * links with such sites, so they would otherwise go on as a pact of their own.
   */
  Optional<ByteString> amendmentThatRemoved(Hello hello, ByteString certificate) {
    try {
      return roster()
          .voidKeyIn(SiteRecords.parseFrom(hello.getRecords()))
          .filter(key -> isProved(hello, certificate, key))
          .flatMap(_ -> roster().recordsOf(Stewards.ROSTER_NAME))
          .map(SiteRecords::toByteString);
    } catch (InvalidProtocolBufferException | InvalidRecordException forged) {
      return Optional.empty();
    }
  }

  private Optional<Member> check(Hello hello, ByteString certificate) {
    return roster()
        .find(hello.getSite())
        .filter(member -> isProved(hello, certificate, member.publicKey()));
  }

  private boolean isProved(Hello hello, ByteString certificate, ByteString key) {
    return notary.verify(key, PURPOSE, claim(hello.getSite(), certificate), hello.getProof());
  }

  /**
   * Returns the bytes that a site signs. A certificate's encoding states its own length, so the two
   * parts cannot be confused.
   */
  private static ByteString claim(String site, ByteString certificate) {
    return certificate.concat(ByteString.copyFromUtf8(site));
  }
}
