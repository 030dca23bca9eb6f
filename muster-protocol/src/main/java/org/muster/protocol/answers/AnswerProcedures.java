package org.muster.protocol.answers;

import com.google.protobuf.Empty;
import org.muster.protocol.answers.wire.Arrivals;
import org.muster.protocol.answers.wire.ConfirmRequest;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.answers.wire.HandOverReply;
import org.muster.protocol.answers.wire.HandOverRequest;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.muster.protocol.answers.wire.Offer;
import org.muster.protocol.answers.wire.OfferReply;
import org.muster.protocol.answers.wire.Part;
import org.muster.protocol.answers.wire.PartRequest;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/** The calls that store, find and repair answers. */
final class AnswerProcedures {
  /** Asks a coordinator to send a new copy to its replicas. */
  static final Procedure<KeepRequest, Kept> PLACE =
      new Procedure<>("place", KeepRequest.parser(), Kept.parser(), RenewalPolicy.CLOSE);

  /** Asks a replica to store a copy. The reply holds its receipt, or nothing if it declines. */
  static final Procedure<KeepRequest, Kept> KEEP =
      new Procedure<>("keep", KeepRequest.parser(), Kept.parser(), RenewalPolicy.NORMAL);

  static final Procedure<ConfirmRequest, Kept> CONFIRM =
      new Procedure<>("confirm", ConfirmRequest.parser(), Kept.parser(), RenewalPolicy.PATIENT);

  static final Procedure<CopyRequest, Copy> GET =
      new Procedure<>("get", CopyRequest.parser(), Copy.parser(), RenewalPolicy.NORMAL);

  /** Asks for one part of a large copy or answer. */
  static final Procedure<PartRequest, Part> PART =
      new Procedure<>("part", PartRequest.parser(), Part.parser(), RenewalPolicy.NORMAL);

  /** Asks the callee to get a copy from any member of its cell. */
  static final Procedure<CopyRequest, Copy> SEARCH_CELL =
      new Procedure<>("search-cell", CopyRequest.parser(), Copy.parser(), RenewalPolicy.NORMAL);

  static final Procedure<Offer, OfferReply> OFFER =
      new Procedure<>("offer", Offer.parser(), OfferReply.parser(), RenewalPolicy.PATIENT);

  /**
   * Asks a holder for its digests at once. A peer that has just started uses it, so as not to wait
   * for the next round of repair.
   */
  static final Procedure<Empty, Offer> ASK_FOR_OFFER =
      new Procedure<>("ask-for-offer", Empty.parser(), Offer.parser(), RenewalPolicy.NORMAL);

  static final Procedure<ListRequest, Listing> LIST =
      new Procedure<>("list", ListRequest.parser(), Listing.parser(), RenewalPolicy.PATIENT);

  /** Tells a replica of copies that the caller has taken, in case it holds other bytes. */
  static final Procedure<Arrivals, Empty> COMPARE =
      new Procedure<>("compare", Arrivals.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  static final Procedure<HandOverRequest, HandOverReply> HAND_OVER =
      new Procedure<>(
          "hand-over", HandOverRequest.parser(), HandOverReply.parser(), RenewalPolicy.NORMAL);

  /** An offer from a site that is leaving. The reply comes once the copies have been fetched. */
  static final Procedure<Offer, OfferReply> TAKE_OVER =
      new Procedure<>("take-over", Offer.parser(), OfferReply.parser(), RenewalPolicy.NORMAL);

  private AnswerProcedures() {}
}
