package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.io.ByteSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.batches.LogBatch;
import org.muster.store.errors.BadRowException;

class JsonLineRowsTest {
  private static final String LINE =
      "{'ts':'2026-01-01T00:00:00Z','src_ip':'::1','dst_ip':'::2','dst_port':null,'proto':6,'action':'deny'}\r\n";

  @Test
  void linesGiveTheRowsThatCsvDoes() {
    String csv =
        "ts,src_ip,dst_ip,proto,action\n" + "2026-01-01T00:00:00Z,::1,::2,6,deny\n".repeat(2);
    assertThat(rows("\uFEFF" + LINE + "\n" + LINE))
        .hasSize(2)
        .isEqualTo(ImmutableList.copyOf(LogBatch.ofCsv(Table.FIREWALL, bytes(csv)).rows()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "{'ts':", "{'tz':1}", "{'ts':[1]}", "{}"})
  void aBadLineIsNamed(String bad) {
    assertThatThrownBy(() -> rows(LINE + bad))
        .isInstanceOf(BadRowException.class)
        .hasMessageStartingWith("line 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void soAreLeadingNuls(int count) {
    assertThatThrownBy(() -> rows("\0".repeat(count) + LINE)).isInstanceOf(BadRowException.class);
  }

  private static List<Row> rows(String lines) {
    return ImmutableList.copyOf(new JsonLineRows(Table.FIREWALL, bytes(lines.replace('\'', '"'))));
  }

  private static ByteSource bytes(String text) {
    return ByteSource.wrap(text.getBytes(UTF_8));
  }
}
