package org.muster.protocol.answers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.attestation.Claim;
import org.muster.core.identity.Notary;

/**
 * The asking site's signature, which ends an answer's text. It covers the salt, and every byte
 * between that and itself. So it vouches for what no step signs, such as the columns' names.
 */
public record TextSignature(Claim claim, ByteString publicKey, ByteString signature) {
  private static final Pattern AT_THE_END =
      Pattern.compile(",\"asker\":\\{\"key\":\"([^\"]*)\",\"signature\":\"([^\"]*)\"}}\\z");
  private static final int MOST_BYTES = 512;
  private static final BaseEncoding BASE64 = BaseEncoding.base64();

  /** Adds the signature to the fields that follow the salt, which end with the closing brace. */
  static ByteString append(String salt, ByteString rest, Notary notary, ByteString publicKey) {
    ByteString fields = rest.substring(0, rest.size() - 1);
    ByteString signature = Claim.ofText(salt, fields).sign(notary);
    return fields.concat(
        ByteString.copyFromUtf8(
            ",\"asker\":{\"key\":\"%s\",\"signature\":\"%s\"}}"
                .formatted(
                    BASE64.encode(publicKey.toByteArray()),
                    BASE64.encode(signature.toByteArray()))));
  }

  /** The signature that a whole text ends with, if any. It has not been checked. */
  public static Optional<TextSignature> of(ByteString text) {
    ByteString rest = AnswerCodec.restOf(text);
    int from = Math.max(0, rest.size() - MOST_BYTES);
    Matcher field = AT_THE_END.matcher(rest.substring(from).toString(ISO_8859_1));
    if (!field.find() || !BASE64.canDecode(field.group(1)) || !BASE64.canDecode(field.group(2))) {
      return Optional.empty();
    }
    return AnswerCodec.saltOf(text)
        .map(
            salt ->
                new TextSignature(
                    Claim.ofText(salt, rest.substring(0, from + field.start())),
                    ByteString.copyFrom(BASE64.decode(field.group(1))),
                    ByteString.copyFrom(BASE64.decode(field.group(2)))));
  }
}
