package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ManifestColumnsTest {
  private static final List<String> PIECES =
      List.of(
          """
          { } [ ] , : - . "site": "at": "" "00ff" "00FF" "abc" "Köln" "Kölner" 0 007 42 9223372036854775807
          9223372036854775808 "2027-01-04T12:59:58.120Z" "2027-01-04T13:00:01.000Z" "0000-00-00T00:00:00.000Z"
          "9999-19-39T29:59:59.999Z" "2027-01-04T12:60:58.120Z" "2027-01-04T12:59:58Z" "a\\"b\\"" null"""
              .split("\\s"));

  private final Random random = new Random(1);

  @Test
  void anyTextComesBackByteForByte() throws IOException {
    for (int round = 0; round < 60; round++) {
      ByteString text = answer(round % 3 == 0 ? 1_000 : 5, round % 4 == 0 ? "\"" : "");
      List<ByteString> parts = ManifestColumns.rearrange(text);
      assertThat(parts).hasSizeGreaterThan(1);
      assertThat(restore(ByteString.copyFrom(parts)).equals(text)).as("round " + round).isTrue();
    }
  }

  /** Stored answers would not open if both directions were changed together. */
  @Test
  void theFormatStaysAsItIs() throws IOException {
    ByteString text = answer(5, "");
    ByteString stored = ByteString.copyFrom(ManifestColumns.rearrange(text));
    assertThat(AnswerCodec.sha256(stored).toString()).startsWith("a1c05176bb9d8a2ad97ef149");
    assertThat(restore(stored).equals(text)).isTrue();
  }

  @Test
  void aShortManifestAndOneThatIsNoJsonStayAsTheyAre() throws IOException {
    for (ByteString text :
        List.of(ByteString.copyFromUtf8("{\"rows\":[],\"manifest\":{}}"), answer(5, "\0"))) {
      assertThat(ManifestColumns.rearrange(text)).containsExactly(text);
      assertThat(restore(text).equals(text)).isTrue();
    }
  }

  @Test
  void damageThrowsNothingButAnIoException() {
    ByteString whole = ByteString.copyFrom(ManifestColumns.rearrange(answer(5, "")));
    int refused = 0;
    for (int round = 0; round < 500; round++) {
      byte[] bytes = whole.toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        var _ = restore(ByteString.copyFrom(bytes));
      } catch (IOException damaged) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(50);
  }

  private ByteString answer(int fields, String oddity) {
    StringBuilder text = new StringBuilder("{\"rows\":[[1]],\"manifest\":{");
    while (text.length() < 40_000) {
      text.append(PIECES.get(random.nextInt(PIECES.size())));
      text.append(random.nextInt(8) == 0 ? "\"f" + random.nextInt(fields) + "\":" : "");
      text.append(random.nextInt(500) == 0 ? oddity : "");
    }
    return ByteString.copyFromUtf8(text.toString());
  }

  private static ByteString restore(ByteString rearranged) throws IOException {
    return ByteString.readFrom(ManifestColumns.restore(rearranged.newInput()));
  }
}
