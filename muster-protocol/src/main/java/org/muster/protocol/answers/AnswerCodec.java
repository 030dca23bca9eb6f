package org.muster.protocol.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.muster.core.query.Manifest;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;

/**
 * Names an answer by its content, and packs it so that only those who know the name can read it.
 *
 * <p>An answer's text is its <code>id</code> field, its <code>salt</code> field, and the rest. Its
 * ID is a hash of the salt and of the rest, so an ID cannot name two answers, and anyone can check
 * it. The salt keeps a replica from confirming a guess. All methods may take milliseconds: call
 * them off the loop.
 */
public final class AnswerCodec {
  private static final int NAME_DIGITS = 40;
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{" + NAME_DIGITS + "}");
  private static final Pattern HEAD =
      Pattern.compile("\\{\"id\":\"([0-9a-f]{40})\",\"salt\":\"([0-9a-f]{32})\",");
  private static final int HEAD_BYTES = head("0".repeat(NAME_DIGITS), "0".repeat(32)).size();
  private static final int MOST_TEXT_BYTES = 128 << 20;

  private AnswerCodec() {}

  public static boolean isId(String text) {
    return NAME.matcher(text).matches();
  }

  /**
   * Returns the text of an answer that has just been made or fetched, and so is known to be intact.
   */
  public static ByteString open(PackedAnswer answer) {
    return tryOpen(answer)
        .orElseThrow(
            () -> new IllegalArgumentException("Answer " + answer.getId() + " is damaged"));
  }

  /** Returns the ID in an answer's text, if that ID really is the hash of the text. */
  public static Optional<String> provenId(ByteString text) {
    var head = HEAD.matcher(text.substring(0, Math.min(HEAD_BYTES, text.size())).toStringUtf8());
    return head.matches()
            && head.group(1).equals(id(head.group(2), digest(text.substring(HEAD_BYTES))))
        ? Optional.of(head.group(1))
        : Optional.empty();
  }

  /** Packs a JSON object. */
  static PackedAnswer pack(ByteString object, long saltHigh, long saltLow) {
    return packRest(object.substring(1), saltHigh, saltLow);
  }

  /**
   * Packs the same answer with another salt, which gives it another ID. Returns empty if the answer
   * cannot be decrypted.
   */
  static Optional<PackedAnswer> repack(PackedAnswer answer, long saltHigh, long saltLow) {
    return tryOpen(answer).map(text -> packRest(text.substring(HEAD_BYTES), saltHigh, saltLow));
  }

  /**
   * Packs an answer with a salt of zero, as a root sends it. The asking peer then gives it a random
   * salt.
   */
  public static PackedAnswer draft(Query query, Manifest manifest, ByteString rows) {
    return pack(AnswerJson.write(query, manifest, rows), 0, 0);
  }

  /** Returns the answer's text, or empty unless it decrypts to a text whose hash is its ID. */
  public static Optional<ByteString> tryOpen(PackedAnswer answer) {
    try {
      byte[] compressed =
          cipher(Cipher.DECRYPT_MODE, answer.getId()).doFinal(answer.getCiphertext().toByteArray());
      try (InputStream text = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
        return Optional.of(UnsafeByteOperations.unsafeWrap(text.readNBytes(MOST_TEXT_BYTES)))
            .filter(opened -> provenId(opened).equals(Optional.of(answer.getId())));
      }
    } catch (GeneralSecurityException | IOException damaged) {
      return Optional.empty();
    }
  }

  static boolean isLocator(String text) {
    return NAME.matcher(text).matches();
  }

  private static PackedAnswer packRest(ByteString rest, long saltHigh, long saltLow) {
    String salt = HexFormat.of().toHexDigits(saltHigh) + HexFormat.of().toHexDigits(saltLow);
    String id = id(salt, digest(rest));
    return PackedAnswer.newBuilder()
        .setId(id)
        .setCiphertext(encrypt(id, head(id, salt).concat(rest)))
        .build();
  }

  private static ByteString head(String id, String salt) {
    return ByteString.copyFromUtf8("{\"id\":\"" + id + "\",\"salt\":\"" + salt + "\",");
  }

  private static String id(String salt, String digest) {
    return name("answer " + salt + " " + digest);
  }

  static String name(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, NAME_DIGITS);
  }

  private static String digest(ByteString bytes) {
    return Hashing.sha256().hashBytes(bytes.asReadOnlyByteBuffer()).toString();
  }

  private static ByteString encrypt(String id, ByteString text) {
    ByteString.Output compressed = ByteString.newOutput();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      try (OutputStream output = new DeflaterOutputStream(compressed, deflater, 16 << 10)) {
        text.writeTo(output);
      }
      return ByteString.copyFrom(
          cipher(Cipher.ENCRYPT_MODE, id).doFinal(compressed.toByteString().toByteArray()));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException("Every JDK has AES-GCM", impossible);
    }
  }

  /** A fixed nonce is safe, because each key encrypts one text, once. */
  private static Cipher cipher(int mode, String id) throws GeneralSecurityException {
    byte[] key = Hashing.sha256().hashString("key " + id, UTF_8).asBytes();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, new byte[12]));
    return cipher;
  }
}
