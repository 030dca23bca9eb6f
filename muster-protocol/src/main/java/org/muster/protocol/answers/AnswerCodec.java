package org.muster.protocol.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import javax.crypto.Cipher;
import javax.crypto.CipherOutputStream;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.muster.core.execution.Engine;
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
  static final int NAME_DIGITS = 40;
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{" + NAME_DIGITS + "}");
  private static final Pattern LOCATOR = Pattern.compile("(?:" + NAME.pattern() + "){1,2}");
  private static final Pattern HEAD =
      Pattern.compile("\\{\"id\":\"([0-9a-f]{40})\",\"salt\":\"([0-9a-f]{32})\",");
  private static final int HEAD_BYTES = head("0".repeat(NAME_DIGITS), "0".repeat(32)).size();

  /** The largest rows, and ample room for the question and the manifest. */
  private static final int MOST_TEXT_BYTES = Engine.MAX_ANSWER_BYTES + (16 << 20);

  /** Deflate cannot do better than this. */
  private static final int BEST_COMPRESSION = 1_032;

  private static final int BUFFER_BYTES = 16 << 10;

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
    int headBytes = Math.min(HEAD_BYTES, text.size());
    return provenId(text.substring(0, headBytes), sha256(text.substring(headBytes)));
  }

  private static Optional<String> provenId(ByteString start, HashCode ofRest) {
    var head = HEAD.matcher(start.toStringUtf8());
    return head.matches() && head.group(1).equals(id(head.group(2), ofRest))
        ? Optional.of(head.group(1))
        : Optional.empty();
  }

  /** The most memory that the answer's text can take. */
  static long mostTextBytes(PackedAnswer answer) {
    long declared = answer.getTextBytes();
    return Math.min(
        MOST_TEXT_BYTES,
        declared > 0 ? declared : (long) BEST_COMPRESSION * answer.getCiphertext().size());
  }

  /** Checks an answer as {@link #tryOpen} does without holding its text, and gives the length. */
  static OptionalInt provenLength(String id, ByteString ciphertext) {
    try (InputStream text = decrypt(id, ciphertext, MOST_TEXT_BYTES)) {
      ByteString head = ByteString.copyFrom(text.readNBytes(HEAD_BYTES));
      Hasher rest = Hashing.sha256().newHasher();
      long length = head.size() + text.transferTo(Funnels.asOutputStream(rest));
      return provenId(head, rest.hash()).equals(Optional.of(id))
          ? OptionalInt.of((int) length)
          : OptionalInt.empty();
    } catch (GeneralSecurityException | IOException damaged) {
      return OptionalInt.empty();
    }
  }

  /** Packs a JSON object as it stands. */
  static PackedAnswer pack(ByteString object, long saltHigh, long saltLow) {
    return packRest(object.substring(1), salt(saltHigh, saltLow), List::of);
  }

  /**
   * Packs a draft as it is stored, and with another salt, which gives it another ID. Returns empty
   * if the draft cannot be decrypted.
   *
   * @param signing is given the salt and the text that follows it, and adds to that text
   */
  static Optional<PackedAnswer> repack(
      PackedAnswer answer,
      long saltHigh,
      long saltLow,
      BiFunction<String, ByteString, ByteString> signing) {
    String salt = salt(saltHigh, saltLow);
    return tryOpen(answer)
        .map(text -> packRest(signing.apply(salt, restOf(text)), salt, ManifestColumns::rearrange));
  }

  /**
   * Packs an answer with a salt of zero, as a root sends it. The asking peer then gives it a random
   * salt, and signs it.
   */
  public static PackedAnswer draft(Query query, Manifest manifest, ByteString rows) {
    return pack(AnswerJson.write(query, manifest, rows), 0, 0);
  }

  /**
   * The draft as this peer would write it from that manifest and those rows. An honest root has
   * written the very same, unless its release words a warning differently.
   *
   * @param text that of the root's draft
   */
  public static PackedAnswer redraft(
      PackedAnswer draft, ByteString text, Query query, Manifest manifest, ByteString rows) {
    ByteString own = AnswerJson.write(query, manifest, rows);
    return own.substring(1).equals(restOf(text)) ? draft : pack(own, 0, 0);
  }

  /** What follows the ID and the salt. */
  static ByteString restOf(ByteString text) {
    return text.substring(Math.min(HEAD_BYTES, text.size()));
  }

  static Optional<String> saltOf(ByteString text) {
    var head = HEAD.matcher(text.substring(0, Math.min(HEAD_BYTES, text.size())).toStringUtf8());
    return head.matches() ? Optional.of(head.group(2)) : Optional.empty();
  }

  /** Returns the answer's text, or empty unless it decrypts to a text whose hash is its ID. */
  public static Optional<ByteString> tryOpen(PackedAnswer answer) {
    try (InputStream text =
        decrypt(answer.getId(), answer.getCiphertext(), mostTextBytes(answer))) {
      return Optional.of(ByteString.readFrom(text, BUFFER_BYTES))
          .filter(opened -> provenId(opened).equals(Optional.of(answer.getId())));
    } catch (GeneralSecurityException | IOException damaged) {
      return Optional.empty();
    }
  }

  /** Whether the text is a plain locator, or a {@linkplain Rivals rival} name. */
  static boolean isLocator(String text) {
    return LOCATOR.matcher(text).matches();
  }

  private static String salt(long high, long low) {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }

  private static PackedAnswer packRest(
      ByteString rest, String salt, Function<ByteString, List<ByteString>> arrange) {
    String id = id(salt, sha256(rest));
    return PackedAnswer.newBuilder()
        .setId(id)
        .setCiphertext(encrypt(id, arrange.apply(head(id, salt).concat(rest))))
        .setTextBytes(HEAD_BYTES + rest.size())
        .build();
  }

  private static ByteString head(String id, String salt) {
    return ByteString.copyFromUtf8("{\"id\":\"" + id + "\",\"salt\":\"" + salt + "\",");
  }

  private static String id(String salt, HashCode digest) {
    return name("answer " + salt + " " + digest);
  }

  static String name(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, NAME_DIGITS);
  }

  static HashCode sha256(ByteString bytes) {
    Hasher hasher = Hashing.sha256().newHasher();
    bytes.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return hasher.hash();
  }

  private static InputStream decrypt(String id, ByteString ciphertext, long mostBytes)
      throws GeneralSecurityException, IOException {
    byte[] bytes = ciphertext.toByteArray();
    int length = cipher(Cipher.DECRYPT_MODE, id).doFinal(bytes, 0, bytes.length, bytes);
    InputStream inflated = new InflaterInputStream(new ByteArrayInputStream(bytes, 0, length));
    return ByteStreams.limit(ManifestColumns.restore(inflated), mostBytes);
  }

  private static ByteString encrypt(String id, List<ByteString> parts) {
    ByteString.Output ciphertext = ByteString.newOutput();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      OutputStream encrypting = new CipherOutputStream(ciphertext, cipher(Cipher.ENCRYPT_MODE, id));
      try (OutputStream output =
          new DeflaterOutputStream(encrypting, deflater, BUFFER_BYTES, /* syncFlush= */ true)) {
        for (ByteString part : parts) {
          part.writeTo(output);
          // This ends a block, so that the next part gets Huffman codes of its own.
          output.flush();
        }
      }
      return ciphertext.toByteString();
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
