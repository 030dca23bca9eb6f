package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import org.muster.core.identity.Notary;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.answers.wire.StorageReceipt;
import org.muster.protocol.overlay.Overlay;

/** What members sign about a copy: a request to store it, and a receipt for it. Thread-safe. */
record StorageSignatures(Overlay overlay, Notary notary) {
  private static final String RECEIPT = "storage-receipt";

  /** A request in this site's name, which replicas will take from that sender and from no other. */
  KeepRequest request(Copy copy, ByteString digest, String sender, long order) {
    return KeepRequest.newBuilder()
        .setCopy(copy)
        .setOrder(order)
        .setAskingSite(overlay.self())
        .setSignature(notary.sign(requestVia(sender), Copies.statement(copy.getLocator(), digest)))
        .build();
  }

  /** Whether the copy is authentic, and the asking site has let that sender deliver it. */
  boolean isValid(KeepRequest request, ByteString digest, String sender) {
    ByteString statement = Copies.statement(request.getCopy().getLocator(), digest);
    return isSigned(request.getAskingSite(), requestVia(sender), statement, request.getSignature())
        && Copies.isAuthentic(request.getCopy(), digest);
  }

  StorageReceipt receipt(String locator, ByteString digest) {
    return StorageReceipt.newBuilder()
        .setSite(overlay.self())
        .setLocator(locator)
        .setDigest(digest)
        .setSignature(notary.sign(RECEIPT, Copies.statement(locator, digest)))
        .build();
  }

  /** Whether the member that the receipt names has signed it, for exactly this copy. */
  boolean isValid(StorageReceipt receipt, String locator, ByteString digest) {
    return receipt.getLocator().equals(locator)
        && receipt.getDigest().equals(digest)
        && isSigned(
            receipt.getSite(), RECEIPT, Copies.statement(locator, digest), receipt.getSignature());
  }

  private boolean isSigned(String site, String purpose, ByteString content, ByteString signature) {
    return overlay
        .roster()
        .find(site)
        .filter(member -> notary.verify(member.publicKey(), purpose, content, signature))
        .isPresent();
  }

  private static String requestVia(String sender) {
    return "storage-request via " + sender;
  }
}
