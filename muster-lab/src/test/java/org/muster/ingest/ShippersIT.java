package org.muster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Streams;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.SparePorts;

/** Feeds one real peer as shippers do. Each test has a destination port of its own. */
@SuppressWarnings("NullAway.Init")
class ShippersIT {
  @TempDir static Path folder;
  private static LoneSite peer;
  private static HttpServer feed;
  private static int tlsPort;
  private static int plainPort;

  private final Instant now = Instant.now().truncatedTo(SECONDS).minusMillis(1);

  @BeforeAll
  static void start() throws Exception {
    feed = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    feed.createContext(
        "/drop.txt",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("203.0.113.0/24\n".getBytes(UTF_8));
          exchange.close();
        });
    feed.start();
    shell(
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=peer -out tls.pem -keyout tls.key; mkdir logs");
    tlsPort = SparePorts.next();
    plainPort = SparePorts.next();
    peer =
        new LoneSite(
            folder,
            """
            [[sources]]
            format = 'netfilter'
            listen = '127.0.0.1:%d'
            [[sources]]
            format = 'netfilter'
            listen = '127.0.0.1:%d'
            tls_certificate = '%4$s/tls.pem'
            tls_key = '%4$s/tls.key'
            tls_client_ca = '%4$s/tls.pem'
            [[sources]]
            format = 'blocklist'
            url = 'http://127.0.0.1:%d/drop.txt?key=secret'
            [[sources]]
            format = 'jsonl'
            path = '%4$s/logs/*.log'
            map = { ts = '@timestamp', src_ip = 'source.ip' }
            [[sources]]
            format = 'jsonl'
            path = '%4$s/ruled.json'
            map = { ts = '@timestamp', src_ip = 'source.ip', rule = 'policy' }
            """
                .formatted(plainPort, tlsPort, feed.getAddress().getPort(), folder));
  }

  @AfterAll
  static void stop() throws IOException {
    feed.stop(0);
    peer.close();
  }

  @Test
  void eachShippersBatchIsStoredOnceHoweverOftenItIsSent() throws Exception {
    String bare = earlier(4, packet(1)) + "\n" + earlier(5, packet(1));
    for (int attempt = 0; attempt < 2; attempt++) {
      List<HttpResponse<String>> replies =
          List.of(
              post(
                  "logs/netfilter?field=message",
                  "[{\"message\":\"%1$s\"},{\"message\":\"%1$s\"},{\"message\":\"%2$s\"}]"
                      .formatted(packet(1), earlier(1, packet(1)))),
              post(
                  "logs/netfilter?field=log",
                  "{\"date\":1.5,\"log\":\"%s\"}\n"
                      .repeat(2)
                      .formatted(earlier(2, packet(1)), earlier(3, packet(1)))),
              post("logs/netfilter", bare),
              post(
                  "logs/jsonl?map=ts=@timestamp,src_ip=source.ip",
                  "[" + event(1, 1) + "," + earlier(1, event(1, 1)) + "]"));
      for (HttpResponse<String> reply : replies) {
        assertThat(reply.headers().firstValue("Idempotent-Replayed"))
            .as(reply.body())
            .contains(Boolean.toString(attempt > 0));
      }
    }
    assertThat(post("logs/netfilter?time_zone=Asia/Tokyo", bare).body())
        .contains("\"rows\":0,", "\"held_records\":2");
    assertThat(count(1)).isEqualTo(9);
  }

  @Test
  void eachShippersBatchOfOneInstantIsStoredOnceHoweverOftenItIsSent() throws Exception {
    for (int attempt = 0; attempt < 3; attempt++) {
      List<HttpResponse<String>> replies =
          List.of(
              post(
                  "logs/netfilter?field=message",
                  "[{\"message\":\"%1$s\",\"offset\":0},{\"message\":\"%1$s\",\"offset\":99}]"
                      .formatted(packet(21))),
              post(
                  "logs/netfilter?field=log",
                  "{\"date\":1.5,\"log\":\"%s\"}\n".formatted(earlier(1, packet(21)))),
              post("logs/netfilter", packet(21)),
              post("logs/jsonl?map=ts=@timestamp,src_ip=source.ip", "[" + event(21, 1) + "]"));
      for (HttpResponse<String> reply : replies) {
        assertThat(reply.headers().firstValue("Idempotent-Replayed"))
            .as(reply.body())
            .contains(Boolean.toString(attempt > 0));
        assertThat(reply.body()).doesNotContain("held_records");
      }
    }
    assertThat(count(21)).isEqualTo(5);
  }

  @Test
  void aFloodThatIsSentLineByLineIsNoRetry() throws Exception {
    try (HttpClient client = LoneSite.newClient()) {
      peer.post(client, "logs/netfilter", packet(22));
      long held = heldRecords();
      peer.post(client, "logs/netfilter", packet(22));
      assertThat(heldRecords()).isEqualTo(held + 1);
    }
    assertThat(count(22)).isOne();
  }

  @Test
  void aLineWithoutATimeIsDatedByItsWrapperOrHeld() throws Exception {
    Instant then = now.minusSeconds(7_200);
    String record = "{\"%s\":%s,\"log\":\"" + undated(16) + "\"}\n";
    String quoted = "\"" + then + "\"";
    post(
        "logs/netfilter?field=log",
        record.formatted("timestamp", quoted)
            + record.formatted("@timestamp", quoted)
            + record.formatted("date", then.getEpochSecond() + ".999"));
    post("logs/netfilter?field=log&time_field=seen", record.formatted("seen", quoted));
    assertThat(post("logs/netfilter?field=log", record.formatted("other", quoted)).body())
        .contains("\"held_records\":1");
    assertThat(
            peer.ask("SELECT count(*) FROM firewall WHERE dst_port = 16 AND ts = '" + then + "'"))
        .isEqualTo("4");
    assertThat(count(16)).isEqualTo(4);
  }

  @Test
  void aBatchThatWasUnreadableIsStoredOnceItsUrlIsCorrected() throws Exception {
    String path = "logs/zeek?field=";
    String body =
        "{\"log\":\"{\\\"ts\\\":%d,\\\"id.orig_h\\\":\\\"::1\\\",\\\"id.orig_p\\\":1,\\\"id.resp_h\\\":\\\"::2\\\",\\\"id.resp_p\\\":17,\\\"proto\\\":\\\"udp\\\",\\\"conn_state\\\":\\\"S0\\\",\\\"orig_pkts\\\":1,\\\"orig_ip_bytes\\\":60}\"}"
            .formatted(now.getEpochSecond());
    assertThat(post(path + "lgo", body).body()).contains("\"malformed_records\":1");
    assertThat(troubleOf("zeek over HTTP")).contains("none of its records gives a row");
    assertThat(post(path + "log", body).body()).contains("\"rows\":1,");
  }

  @Test
  void recordsThatAreCutIntoOtherBatchesAreHeldAndOnlyTheNewOnesStored() throws Exception {
    String path = "logs/jsonl?map=ts=@timestamp,src_ip=source.ip";
    post(path, event(8, 1) + event(8, 2));
    assertThat(post(path, event(8, 2) + event(8, 2) + event(8, 3)).body())
        .contains("\"rows\":2,", "\"held_records\":1");
    assertThat(post(path, "[" + event(8, 3) + "," + event(8, 1) + "]").body())
        .contains("\"rows\":0,", "\"held_records\":2");
    assertThat(count(8)).isEqualTo(4);
  }

  @Test
  void aShippersOwnStampTellsEqualLinesWithoutATimeApart() throws Exception {
    String record = "{\"at\":%d,\"log\":\"" + undated(9) + "\"}\n";
    post("logs/netfilter?field=log", record.formatted(1) + record.formatted(2));
    long sent = Instant.now().getEpochSecond();
    await().until(() -> Instant.now().getEpochSecond() > sent);
    assertThat(post("logs/netfilter?field=log", record.formatted(2) + record.formatted(3)).body())
        .contains("\"held_records\":1");
    assertThat(count(9)).isEqualTo(3);
  }

  @Test
  void anEqualBatchIsHeldIfOtherPacketsCanHaveGivenIt() throws Exception {
    Instant second = now.truncatedTo(SECONDS);
    for (String body : List.of(second + " fw " + undated(10), undated(10))) {
      String first = post("logs/netfilter", body).body();
      long held = heldRecords();
      assertThat(post("logs/netfilter", body).body()).isEqualTo(first);
      assertThat(heldRecords()).isEqualTo(held + 1);
    }
    String twoSeconds =
        "%s fw %3$s\n%s fw %3$s"
            .formatted(second.minusSeconds(2), second.minusSeconds(1), undated(10));
    assertThat(post("logs/netfilter", twoSeconds).body())
        .isEqualTo(post("logs/netfilter", twoSeconds).body());
    assertThat(count(10)).isEqualTo(4);
  }

  /** See journal/bugs/shipped-records-counted-wrongly.md. */
  @Test
  void aBareLineWithoutATimeIsNewInALaterSecond() throws Exception {
    post("logs/netfilter", undated(12));
    long sent = Instant.now().getEpochSecond();
    await().until(() -> Instant.now().getEpochSecond() > sent);
    post("logs/netfilter", undated(12) + "\n" + undated(13));
    assertThat(count(12)).isEqualTo(2);
  }

  @Test
  void aBadRecordIsNamedAndCostsNoOther() throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      HttpResponse<String> reply =
          post(
              "logs/jsonl?map=ts=@timestamp,src_ip=source.ip",
              event(2, 1) + event(2, 999) + event(2, 3));
      assertThat(reply.statusCode()).isEqualTo(200);
      assertThat(reply.body()).contains("\"malformed_records\":1", "line 2: ", "192.0.2.999");
    }
    assertThat(count(2)).isEqualTo(2);
  }

  @Test
  void aParameterThatWouldBeIgnoredIsRefused() throws Exception {
    for (String slip : List.of("map=rule=policy", "time-zone=UTC")) {
      assertThat(
              post("logs/jsonl?map=ts=@timestamp,src_ip=source.ip&" + slip, event(2, 4))
                  .statusCode())
          .isEqualTo(400);
    }
  }

  /** See journal/bugs/misspelt-mapping-gave-null.md. */
  @Test
  void aShippersMappingThatFindsNothingIsReportedAndItsRecordsAreHeld() throws Exception {
    String path = "logs/jsonl?map=ts=@timestamp,src_ip=source.ip,rule=";
    HttpResponse<String> reply = post(path + "polcy", ruled(event(14, 1)));
    assertThat(reply.statusCode()).isEqualTo(200);
    assertThat(count(14)).isZero();
    assertThat(troubleOf("jsonl over HTTP")).contains("rule=polcy");
    assertThat(peer.site().client().get("/v1/health").toString()).contains("rule=polcy");
    assertThat(reply.body()).contains("\"unmatched_mappings\":[\"rule=polcy\"]");

    assertThat(post(path + "policy", ruled(event(14, 2))).body()).doesNotContain("unmatched");
    assertThat(troubleOf("jsonl over HTTP")).isEmpty();
    post(path + "policy", event(14, 3));
    assertThat(troubleOf("jsonl over HTTP")).isEmpty();
    post(path + "rare%7C:", event(14, 4));
    assertThat(troubleOf("jsonl over HTTP")).isEmpty();
    assertThat(peer.ask("SELECT count(*), count(rule) FROM firewall WHERE dst_port = 14"))
        .isEqualTo("3 1");
  }

  @Test
  void aFollowedFilesMappingIsReportedUntilARecordHasItsField() throws Exception {
    Path live = Files.writeString(folder.resolve("ruled.json"), event(15, 1));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> troubleOf("ruled.json").contains("rule=policy"));
    assertThat(count(15)).isZero();

    Files.writeString(live, ruled(event(15, 2)), StandardOpenOption.APPEND);
    await().atMost(Duration.ofMinutes(1)).until(() -> count(15) == 2);
    assertThat(troubleOf("ruled.json")).isEmpty();

    Files.move(live, live.resolveSibling("ruled.json.1"));
    Files.writeString(live, event(15, 3));
    await().atMost(Duration.ofMinutes(1)).until(() -> count(15) == 3);
    assertThat(troubleOf("ruled.json")).isEmpty();
  }

  @Test
  void gzippedCsvIsStored() throws Exception {
    post(
        "tables/firewall",
        "ts,src_ip,dst_ip,dst_port,proto,action\n" + now + ",::1,::2,3,6,drop\n");
    assertThat(count(3)).isEqualTo(1);
  }

  @Test
  void aBodyThatIsTooLongOnceUnpackedIsRefusedWhole() throws Exception {
    String body = packet(4) + "\n".repeat(65 << 20);
    assertThat(post("logs/netfilter", body).statusCode()).isEqualTo(413);
    assertThat(post("tables/firewall", body).statusCode()).isEqualTo(413);
    assertThat(count(4)).isZero();
  }

  @Test
  void rsyslogSendsOverTlsAndAPlainPortSaysWhatIsWrong() throws Exception {
    Files.writeString(folder.resolve("kern"), (packet(5) + "\n").repeat(100));
    String action =
        "action(type='omfwd' target='127.0.0.1' port='%d' protocol='tcp' template='bare' queue.type='LinkedList' StreamDriver='gtls' StreamDriverMode='1' StreamDriverAuthMode='x509/certvalid')\n";
    String settings =
        """
        global(workDirectory='%1$s' DefaultNetstreamDriverCAFile='%1$s/tls.pem'
          DefaultNetstreamDriverCertFile='%1$s/tls.pem' DefaultNetstreamDriverKeyFile='%1$s/tls.key')
        module(load='imfile')
        input(type='imfile' file='%1$s/kern' tag='kernel')
        template(name='bare' type='string' string='<4>%%msg%%')
        """
                .formatted(folder)
            + action.formatted(tlsPort)
            + action.formatted(plainPort);
    Path file = Files.writeString(folder.resolve("rsyslog.conf"), settings.replace('\'', '"'));
    Process rsyslog =
        new ProcessBuilder("/usr/sbin/rsyslogd", "-n", "-iNONE", "-f", file.toString()).start();
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> count(5) == 100);
      await().until(() -> peer.firstSource().toString().contains("the sender speaks TLS"));
    } finally {
      rsyslog.destroyForcibly().waitFor();
    }
  }

  /** A sender that closes with a ticket unread is reset, and loses its last messages. */
  @Test
  void aSenderOverTlsIsSentNoTicket() throws Exception {
    for (String version : List.of("-tls1_3", "-tls1_2")) {
      shell(
          "(echo '%s'; sleep 1) | openssl s_client %s -msg -cert tls.pem -key tls.key -connect 127.0.0.1:%d > talk"
              .formatted(packet(18), version, tlsPort));
      assertThat(Files.readString(folder.resolve("talk")))
          .contains("Finished")
          .doesNotContain("NewSessionTicket");
    }
    await().until(() -> count(18) == 2);
  }

  @Test
  void aSenderWithoutACertificateIsRefused() throws Exception {
    shell("echo '%s' | openssl s_client -connect 127.0.0.1:%d; true".formatted(packet(6), tlsPort));
    await()
        .until(
            () ->
                peer.site().client().get("/v1/sources").at("/sources/1/malformed/tls").asInt() > 0);
    assertThat(count(6)).isZero();
  }

  @Test
  void aPatternFindsNewFilesAndReadsARotationThatFitsItOnce() throws Exception {
    Path live = Files.writeString(folder.resolve("logs/a.log"), event(7, 1));
    await().atMost(Duration.ofMinutes(1)).until(() -> count(7) == 1);
    Files.move(live, live.resolveSibling("a.1.log"));
    Files.writeString(live, event(7, 2));
    Files.writeString(live.resolveSibling("b.log"), event(7, 3));
    Files.writeString(live.resolveSibling("c.txt"), event(7, 4));
    String hosts = "SELECT src_ip FROM firewall WHERE dst_port = 7 ORDER BY 1";
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> assertThat(peer.ask(hosts)).isEqualTo("192.0.2.1\n192.0.2.2\n192.0.2.3"));
    assertThat(peer.site().client().get("/v1/sources").toString())
        .contains("b.log")
        .doesNotContain("a.1.log", "c.txt");
  }

  @Test
  void aBlocklistIsFetchedAndItsKeyIsNotShown() throws Exception {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> peer.ask("SELECT * FROM blocklist").contains("203.0.113.0/24 127.0.0.1"));
    assertThat(peer.site().client().get("/v1/sources").toString()).doesNotContain("secret");
  }

  private String packet(int port) {
    return now + " fw " + undated(port);
  }

  private String earlier(int millis, String record) {
    return record.replace(now.toString(), now.minusMillis(millis).toString());
  }

  private static String undated(int port) {
    return "kernel: DROP IN=eth0 OUT= SRC=192.0.2.1 DST=192.0.2.2 PROTO=TCP SPT=9 DPT="
        + port
        + " SYN";
  }

  private String event(int port, int host) {
    return """
        {"@timestamp":"%s","source":{"ip":"192.0.2.%d"},"dst_ip":"192.0.2.9","dst_port":%d,"proto":"tcp","action":"drop"}
        """
        .formatted(now, host, port);
  }

  private static String ruled(String event) {
    return "{\"policy\":\"ssh\"," + event.substring(1);
  }

  private static String troubleOf(String source) throws Exception {
    return Streams.stream(peer.site().client().get("/v1/sources").path("sources"))
        .filter(each -> each.path("name").asText().endsWith(source))
        .collect(MoreCollectors.onlyElement())
        .path("trouble")
        .asText("");
  }

  private static long heldRecords() throws Exception {
    return Streams.stream(peer.site().client().get("/v1/held").path("held"))
        .mapToLong(group -> group.path("records").asLong())
        .sum();
  }

  private static int count(int port) throws IOException {
    return Integer.parseInt(peer.ask("SELECT count(*) FROM firewall WHERE dst_port = " + port));
  }

  private static HttpResponse<String> post(String path, String body) throws Exception {
    try (HttpClient client = LoneSite.newClient()) {
      return peer.post(client, path, body);
    }
  }

  private static void shell(String script) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", script).directory(folder.toFile()).start().waitFor())
        .isZero();
  }
}
