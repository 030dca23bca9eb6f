package org.muster.core.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.interfaces.EdECPrivateKey;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.muster.core.files.DurableFiles;

/** The private Ed25519 key of a site or a steward. */
public final class SigningKey {
  private final byte[] secret;
  private final ByteString publicKey;

  private SigningKey(byte[] secret) {
    this.secret = secret;
    byte[] point = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(secret, 0, point, 0);
    this.publicKey = Signatures.encodePublicKey(point);
  }

  public static SigningKey generate() {
    byte[] secret = new byte[Ed25519.SECRET_KEY_SIZE];
    new SecureRandom().nextBytes(secret);
    return new SigningKey(secret);
  }

  /**
   * Derives a key from a seed. Anyone who knows the seed has the key, so a real site or steward
   * must not get its key this way.
   */
  public static SigningKey fromSeed(String seed, String name) {
    return new SigningKey(Hashing.sha256().hashString(seed + "\0" + name, UTF_8).asBytes());
  }

  /** Reads PKCS #8 in PEM, as {@link #write} and {@code openssl genpkey} write it. */
  public static SigningKey read(Path file) throws IOException {
    try (Reader reader = Files.newBufferedReader(file, US_ASCII)) {
      PemObject pem = new PemReader(reader).readPemObject();
      if (pem == null) {
        throw new IOException(file + " holds no private key");
      }
      var key =
          (EdECPrivateKey)
              KeyFactory.getInstance("Ed25519")
                  .generatePrivate(new PKCS8EncodedKeySpec(pem.getContent()));
      return new SigningKey(key.getBytes().orElseThrow());
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not an Ed25519 private key", e);
    }
  }

  /** Writes the key to a file that only its owner can read. An existing file is never replaced. */
  public void write(Path file) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter pem = new PemWriter(text)) {
      pem.writeObject(new PemObject("PRIVATE KEY", keyPair().getPrivate().getEncoded()));
    }
    DurableFiles.create(file, ByteString.copyFromUtf8(text.toString()), DurableFiles.OWNER_ONLY);
  }

  /** Returns the public key in X.509 encoding, as certificates and the roster hold it. */
  public ByteString publicKey() {
    return publicKey;
  }

  /**
   * Derives a secret for another purpose. It lasts as long as this key does, and does not reveal
   * the key.
   */
  public byte[] derivedSecret(String purpose) {
    return Hashing.hmacSha256(secret).hashString(purpose, UTF_8).asBytes();
  }

  /** Returns the key in the form that Java's security classes take. */
  KeyPair keyPair() {
    try {
      KeyFactory factory = KeyFactory.getInstance("Ed25519");
      return new KeyPair(
          factory.generatePublic(new X509EncodedKeySpec(publicKey.toByteArray())),
          factory.generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, secret)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JDK lacks Ed25519", e);
    }
  }

  public Notary notary() {
    return Signatures.notary(this);
  }

  byte[] secret() {
    return secret;
  }
}
