package org.muster.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BucketSetTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|''",
        "7|7",
        "3,1,2|1,2,3",
        ",5,,5,|5",
        "0,32767|0,32767",
        "1,32768|1,32768",
        "-1,4|-1,4",
        "9,290000|9,290000"
      })
  void holdsOnlyItsMembersThoughOthersShareTheirLowBits(String text, String members) {
    BucketSet set = BucketSet.parse(text);
    assertThat(BucketSet.text(IntStream.range(-70_000, 300_000).filter(set::contains)))
        .isEqualTo(members);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "1, 2", "1;2", "4294967296"})
  void refusesWhatIsNoListOfNumbers(String text) {
    assertThatThrownBy(() -> BucketSet.parse(text)).isInstanceOf(NumberFormatException.class);
  }
}
