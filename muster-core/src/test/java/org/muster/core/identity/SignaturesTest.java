package org.muster.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignaturesTest {
  private static final ByteString CONTENT = ByteString.copyFromUtf8("content");
  private final SigningKey key = SigningKey.fromSeed("seed", "one");

  @Test
  void aSignatureHoldsForOneKeyPurposeAndContent() {
    Notary notary = key.notary();
    notary.sign("query", ByteString.copyFromUtf8("an earlier message leaves no trace"));
    ByteString signature = notary.sign("query", CONTENT);
    ByteString otherKey = SigningKey.fromSeed("seed", "two").publicKey();

    assertThat(notary.verify(key.publicKey(), "query", CONTENT, signature)).isTrue();
    assertThat(notary.verify(key.publicKey(), "seal", CONTENT, signature)).isFalse();
    assertThat(notary.verify(key.publicKey(), "query", CONTENT.substring(1), signature)).isFalse();
    assertThat(notary.verify(otherKey, "query", CONTENT, signature)).isFalse();
    assertThat(Signatures.verifyOnce(key.publicKey(), "query", CONTENT, signature)).isTrue();
    assertThat(Signatures.verifyOnce(otherKey, "query", CONTENT, signature)).isFalse();
  }

  @Test
  void contentOfAnyLengthCanBeSignedAndChecked() {
    ByteString content = ByteString.copyFrom(new byte[3 << 20]);
    ByteString signature = key.notary().sign("query", content);

    assertThat(Signatures.verify(key.publicKey(), "query", content, signature)).isTrue();
    assertThat(Signatures.verify(key.publicKey(), "query", content.substring(1), signature))
        .isFalse();
  }

  @Test
  void malformedKeysAndSignaturesAreFalse() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      byte[] point = new byte[round % 10 == 0 ? 31 : 32];
      byte[] signature = new byte[round % 7 == 0 ? 5 : 64];
      random.nextBytes(point);
      random.nextBytes(signature);
      ByteString publicKey = Signatures.encodePublicKey(point);
      assertThat(Signatures.verify(publicKey, "query", CONTENT, ByteString.copyFrom(signature)))
          .isFalse();
      assertThat(Signatures.verifyOnce(publicKey, "query", CONTENT, ByteString.copyFrom(signature)))
          .isFalse();
    }
  }

  @Test
  void thePortableLibraryAgreesWithTheNativeOne() {
    Ed25519Library portable = new PortableEd25519();
    Ed25519Library other =
        Signatures.nativeProvider().<Ed25519Library>map(NativeEd25519::new).orElse(portable);
    byte[] message = CONTENT.toByteArray();
    byte[] signature = other.signer(key).apply(message);

    assertThat(portable.signer(key).apply(message)).isEqualTo(signature);
    assertThat(portable.verify(key.publicKey(), message, signature)).isTrue();
    assertThat(portable.verify(key.publicKey(), new byte[1], signature)).isFalse();
  }

  @Test
  void aKeyFileIsPrivateAndNeverReplaced(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("site.key");
    key.write(file);

    assertThat(SigningKey.read(file).publicKey()).isEqualTo(key.publicKey());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> SigningKey.generate().write(file))
        .isInstanceOf(FileAlreadyExistsException.class);
  }
}
