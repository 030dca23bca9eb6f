package org.muster.peer.verification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Manifest;
import org.muster.core.query.Terms;
import org.muster.protocol.answers.TextSignature;
import org.muster.protocol.verification.SignedAnswer;

class EarlierAnswerTest {
  @ParameterizedTest
  @ValueSource(strings = {"3acf31bf", "0.3.0", "0.4.0-sampled", "0.4.0-unchecked", "0.5.0"})
  void anAnswerOfEachReleaseVerifies(String release) throws IOException {
    assertThat(problems(text(release))).isEmpty();
  }

  /** Those were not signed, so they cannot fail the signatures that there are. */
  @Test
  void soDoesAnEarlierTickWithLateRecords() throws IOException {
    String late =
        "'late_records':[{'from':'2027-01-01T00:00:00Z','to':'2027-01-01T00:00:00Z','cause':'not_stored'}],";
    String tick =
        text("0.4.0-sampled").replace("\"sequence\":", late.replace('\'', '"') + "\"sequence\":");
    assertThat(problems(tick))
        .containsExactly("The text has been changed: its hash is not its ID.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0-sampled", "0.4.0-unchecked"})
  void anEarlierAnswerWithUncheckedStepsMustWarnOfThem(String release) throws IOException {
    assertThat(problems(text(release).replace("have changed", "not have changed")))
        .contains("It does not warn that some of its steps were not checked.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'held_records':1",
        "'oldest_record':'2027-01-01T00:00:00Z'",
        "'gaps':[{'from':'2027-01-01T00:00:00Z','to':'2027-01-01T00:00:00Z','cause':'queue_full'}]"
      })
  void theSignaturesCoverTheNewerFields(String field) throws IOException {
    String changed =
        text("3acf31bf")
            .replace("\"sequence\":3,", "\"sequence\":3," + field.replace('\'', '"') + ",");
    assertThat(problems(changed)).anyMatch(problem -> problem.contains("sign"));
  }

  private static String text(String release) throws IOException {
    return Resources.toString(
        Resources.getResource(EarlierAnswerTest.class, "answer-of-" + release + ".json"), UTF_8);
  }

  private static List<String> problems(String text) throws IOException {
    ByteString bytes = ByteString.copyFromUtf8(text);
    Manifest manifest = SignedAnswer.parse(bytes).manifest();
    SetMultimap<String, ByteString> keys = HashMultimap.create();
    Iterables.concat(manifest.getSealsList(), manifest.getStepsList(), List.of(manifest.getRoot()))
        .forEach(
            signer -> {
              keys.put(signer.getSite(), signer.getPublicKey());
              signer
                  .getChecksList()
                  .forEach(check -> keys.put(check.getSite(), check.getPublicKey()));
            });
    String asker = SignedAnswer.parse(bytes).subject().askingSite();
    TextSignature.of(bytes).ifPresent(signed -> keys.put(asker, signed.publicKey()));
    return new Verifier(bytes, keys).problems(List.of(), 2, Terms.getDefaultInstance());
  }
}
