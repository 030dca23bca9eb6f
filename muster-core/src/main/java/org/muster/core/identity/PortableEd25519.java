package org.muster.core.identity;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Ed25519 in Bouncy Castle's plain Java, for platforms where the native library does not load. */
final class PortableEd25519 implements Ed25519Library {
  @Override
  public UnaryOperator<byte[]> signer(SigningKey key) {
    byte[] point = point(key.publicKey());
    return message -> {
      byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
      Ed25519.sign(key.secret(), 0, point, 0, message, 0, message.length, signature, 0);
      return signature;
    };
  }

  @Override
  public boolean verify(ByteString publicKey, byte[] message, byte[] signature) {
    return Ed25519.verify(signature, 0, point(publicKey), 0, message, 0, message.length);
  }

  private static byte[] point(ByteString publicKey) {
    return publicKey.substring(publicKey.size() - Ed25519.PUBLIC_KEY_SIZE).toByteArray();
  }
}
