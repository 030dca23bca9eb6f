package org.muster.core.identity;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.X509EncodedKeySpec;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.KeyAgreement;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/**
 * X25519, then HKDF-SHA256 for one key in each direction, then AES-256-GCM with a random nonce. The
 * private key is never stored.
 */
final class X25519Envelopes implements Envelopes {
  private static final ByteString PURPOSE = ByteString.copyFromUtf8("muster\0envelope\0");

  /** The JDK's own, so that keys are encoded alike whether or not the native library loads. */
  private static final String PROVIDER = "SunEC";

  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecureRandom random = new SecureRandom();
  private final KeyPair pair;
  private final ByteString ownKey;

  X25519Envelopes() {
    try {
      pair = KeyPairGenerator.getInstance("X25519", PROVIDER).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JDK lacks X25519", e);
    }
    ownKey = ByteString.copyFrom(pair.getPublic().getEncoded());
  }

  @Override
  public ByteString publicKey() {
    return ownKey;
  }

  @Override
  public Optional<Channel> with(String self, String other, ByteString otherKey) {
    try {
      var encoded = new X509EncodedKeySpec(otherKey.toByteArray());
      KeyAgreement agreement = KeyAgreement.getInstance("X25519", PROVIDER);
      agreement.init(pair.getPrivate());
      agreement.doPhase(KeyFactory.getInstance("X25519", PROVIDER).generatePublic(encoded), true);
      byte[] secret = agreement.generateSecret();
      ByteString here = endOf(self, ownKey);
      ByteString there = endOf(other, otherKey);
      return Optional.of(
          new Keys(derive(secret, here, there), derive(secret, there, here), random));
    } catch (GeneralSecurityException unsound) {
      return Optional.empty();
    }
  }

  private static ByteString endOf(String site, ByteString key) {
    return ByteString.copyFromUtf8(site + "\0" + key.size() + "\0").concat(key);
  }

  private static SecretKey derive(byte[] secret, ByteString from, ByteString to)
      throws GeneralSecurityException {
    byte[] info = PURPOSE.concat(from).concat(to).toByteArray();
    return KDF.getInstance("HKDF-SHA256")
        .deriveKey("AES", HKDFParameterSpec.ofExtract().addIKM(secret).thenExpand(info, KEY_BYTES));
  }

  private record Keys(SecretKey sending, SecretKey receiving, SecureRandom random)
      implements Channel {
    @Override
    public ByteString encrypt(ByteString message) {
      byte[] nonce = new byte[NONCE_BYTES];
      random.nextBytes(nonce);
      try {
        return ByteString.copyFrom(nonce)
            .concat(apply(Cipher.ENCRYPT_MODE, sending, nonce, message));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("This JDK lacks AES-GCM", e);
      }
    }

    @Override
    public Optional<ByteString> decrypt(ByteString encrypted) {
      if (encrypted.size() < NONCE_BYTES + TAG_BYTES) {
        return Optional.empty();
      }
      byte[] nonce = encrypted.substring(0, NONCE_BYTES).toByteArray();
      try {
        return Optional.of(
            apply(Cipher.DECRYPT_MODE, receiving, nonce, encrypted.substring(NONCE_BYTES)));
      } catch (GeneralSecurityException forAnotherKey) {
        return Optional.empty();
      }
    }

    private static ByteString apply(int mode, SecretKey key, byte[] nonce, ByteString input)
        throws GeneralSecurityException {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce));
      return UnsafeByteOperations.unsafeWrap(cipher.doFinal(input.toByteArray()));
    }
  }
}
