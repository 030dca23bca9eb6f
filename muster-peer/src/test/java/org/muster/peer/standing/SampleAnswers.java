package org.muster.peer.standing;

import static org.muster.peer.saved.JsonFiles.JSON;

import java.util.Arrays;
import java.util.Map;

/** Answers with a source, its number of sites, and a mean. */
final class SampleAnswers {
  private SampleAnswers() {}

  static String json(String id, String rows, String... missing) {
    return """
        {"id": "%s", "sql": "SELECT now()", "as_of": "2027-01-04T13:00:00.000Z", "rows": [%s],
         "columns": [{"name": "src_ip", "type": "inet"}, {"name": "sites", "type": "bigint"},
                     {"name": "mean", "type": "double precision"}],
         "manifest": {"members": 9, "covered": [], "missing": %s}}"""
        .formatted(
            id,
            rows.replace('\'', '"'),
            JSON.valueToTree(Arrays.stream(missing).map(site -> Map.of("site", site)).toList()));
  }
}
