package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Timestamps;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.peer.api.DescribedApi.Reply;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;

/** An operator mends a site's logs. Each test has a site of its own. */
class BatchesIT {
  private static final String HEADER = "ts,src_ip,dst_ip,proto,packets,bytes\n";
  private static final String APPEND = "POST /v1/tables/flows";

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(3));

  @Test
  void withdrawnRowsLeaveLaterAnswersAndNoEarlierOne() throws Exception {
    PactSite site = pact.site(0);
    DescribedApi api = new DescribedApi(site);
    Instant now = Instant.now();
    api.call(
        APPEND,
        HEADER + now + ",192.0.2.1,192.0.2.2,6,1,1\n" + now + ",192.0.2.3,192.0.2.4,6,1,20\n");
    api.call(APPEND, HEADER + now + ",192.0.2.1,192.0.2.2,6,0,300\n");
    String total = "SELECT sum(bytes) FROM flows WHERE site = 'site-0000'";
    Answer before = ask(total);

    Reply withdrawal = api.call("DELETE /v1/batches/2", "");
    assertThat(withdrawal.text()).contains("\"rows\":1", "\"sequence\":3");
    Answer after = ask(total + " AND bytes / packets > 0");
    assertThat(after.rows().toString()).isEqualTo("[[21]]");
    assertThat(withdrawal.text()).contains(after.manifest().covered().getFirst().snapshot());

    assertThat(muster(site, "erase", "192.0.2.2")).contains("Batch 4 erased 1 rows");
    assertThat(ask(total).rows().toString()).isEqualTo("[[20]]");
    assertThat(muster(site, "batches", "withdraw", "1")).contains("Batch 5 withdrew 1 rows");
    assertThat(muster(site, "batches", "list")).contains("erasure", "withdrawal", "http");
    assertThat(api.call("GET /v1/batches?before=3", "").json().findValuesAsText("withdrawn_by"))
        .containsExactly("3", "5");
    assertThat(site.client().fetch(before.id()).json())
        .isEqualTo(before.json())
        .contains("[[321]]");

    assertThat(api.call("DELETE /v1/batches/3", "").status()).isEqualTo(409);
    assertThat(api.call("DELETE /v1/batches/99", "").status()).isEqualTo(404);
    assertThat(api.call("DELETE /v1/imports/it's", "").status()).isEqualTo(404);
    assertThat(api.call("POST /v1/erasures", "{\"address\": \"192.0.2.0/24\"}").status())
        .isEqualTo(400);
    assertThat(api.call("POST /v1/held/drop", "{\"sorce\": \"a\"}").status()).isEqualTo(400);
  }

  @Test
  void aKeyComesOnlyWithItsOwnTableAndBody() throws Exception {
    DescribedApi api = new DescribedApi(pact.site(1));
    String body = HEADER + Instant.now() + ",192.0.2.1,192.0.2.2,6,1,1";
    Reply first = api.call(APPEND, body, "Idempotency-Key", "1");

    assertThat(api.call(APPEND, body + "0", "Idempotency-Key", "1").status()).isEqualTo(422);
    assertThat(api.call("POST /v1/tables/firewall", body, "Idempotency-Key", "1").code())
        .isEqualTo("key_reused");
    assertThat(api.call(APPEND, body, "Idempotency-Key", "1")).isEqualTo(first);
  }

  @Test
  void heldRecordsAndGapsShowInAnswers() throws Exception {
    PactSite site = pact.site(2);
    long time = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    Flow flow = new Flow(time, 5, IpAddress.ipv4(1), IpAddress.ipv4(2), 1, 443, 6, 1, 40, null);
    site.process().kill();
    try (SiteStore store = SiteStore.open(Path.of(site.stateDir(), "logs"), site.site())) {
      store.append(
          LogBatch.of(Table.FLOWS, List.of())
              .from(Origin.source("router"))
              .withRemarks(
                  List.of(
                      new HeldRecord(HoldCause.POSSIBLY_CUT, "", "a cut line", List.of(flow)),
                      new Gap(Table.FLOWS, time, time, GapCause.QUEUE_FULL, 7L))));
    }
    pact.get().start(List.of(site));

    Answer lacking = ask("SELECT count(*) FROM flows WHERE ts > now() - INTERVAL '2' HOUR");
    String when = Timestamps.format(time);
    assertThat(lacking.warnings())
        .map(Answer.Warning::code)
        .containsExactly("partial_window", "gaps");
    assertThat(lacking.manifest().covered().getLast().gaps())
        .containsExactly(
            new Answer.Gap(when, when, "held", 1L), new Answer.Gap(when, when, "queue_full", 7L));
    assertThat(lacking.warnings().getLast().message())
        .contains("held: 1 counted at 1 site; queue_full: 7 counted at 1 site");
    assertThat(new DescribedApi(site).call("GET /v1/answers/" + lacking.id(), "").text())
        .contains("\"held_records\":1");
    assertThat(muster(site, "verify", lacking.id())).contains("is sound");
    assertThat(ask("SELECT count(*) FROM firewall").manifest().covered().getLast().gaps())
        .map(Answer.Gap::cause)
        .containsExactly("held");
    assertThat(
            ask("""
        WITH widespread AS (SELECT src_ip FROM flows WHERE ts >= now() - INTERVAL '15' MINUTE
          GROUP BY src_ip HAVING count(DISTINCT site) > 1)
        SELECT sum(bytes) FROM flows f JOIN widespread USING (src_ip)
        WHERE f.ts >= now() - INTERVAL '15' MINUTE
          AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))""")
                .warnings())
        .map(Answer.Warning::code)
        .containsExactly("partial_window");

    assertThat(muster(site, "status")).contains("1 as possibly_cut");
    assertThat(muster(site, "held", "list")).contains("router", "a cut line");
    assertThat(muster(site, "held", "store", "--source=router")).contains("Stored 1 rows");
    Answer released = ask("SELECT count(*) FROM flows WHERE site = 'site-0002'");
    assertThat(released.json()).contains("[[1]]").doesNotContain("held_records");
    assertThat(released.manifest().covered().getLast().oldestRecord()).isEqualTo(when);
  }

  private static Answer ask(String sql) throws IOException {
    return pact.site(1).client().ask(Question.of(sql).withMinCoverage(1));
  }

  private static String muster(PactSite site, Object... arguments) throws Exception {
    Launcher.Result result =
        Launcher.muster(
            Map.of("MUSTER_URL", site.url().toString(), "MUSTER_TOKEN", site.token()), arguments);
    assertThat(result.exit()).as(result.err()).isZero();
    return result.out();
  }
}
