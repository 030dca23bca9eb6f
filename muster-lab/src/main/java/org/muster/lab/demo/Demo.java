package org.muster.lab.demo;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.muster.client.Answer;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.client.display.CoverageText;
import org.muster.client.display.Errors;
import org.muster.client.display.Format;
import org.muster.client.display.ProgressLine;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;

/** Asks the flagship question of a running pact, breaks the pact, and tells what happens. */
public final class Demo {
  /** With fewer, losing three sites would take coverage below what the question demands. */
  public static final int FEWEST_SITES = 12;

  private static final Question CALLS_TO_BOTNETS =
      Question.of(
          """
      WITH called AS (
        SELECT site, dst_ip AS controller FROM flows f
        WHERE ts >= now() - INTERVAL '15' MINUTE AND direction = 'outbound' AND NOT reply
          AND EXISTS (SELECT 1 FROM blocklist b
                      WHERE b.site = f.site AND b.reason = 'botnet' AND ip_in(f.dst_ip, b.network))
        GROUP BY 1, 2)
      SELECT f.site, src_ip, dst_ip, direction, reply, count(*) AS flows
      FROM flows f JOIN called c ON c.site = f.site AND c.controller IN (src_ip, dst_ip)
      WHERE ts >= now() - INTERVAL '15' MINUTE
      GROUP BY 1, 2, 3, 4, 5 ORDER BY f.site, reply LIMIT 4""");
  private static final Question RAW_LOGS = Question.of("SELECT ts, src_ip, dst_ip FROM flows");

  private final TestPact pact;
  private final PrintWriter out;
  private final boolean terminal;
  private final PactSite asker;
  private final List<PactSite> killed;
  private final List<PactSite> paused;
  private final Question flagship;

  public Demo(TestPact pact, PrintWriter out, boolean terminal) {
    this.pact = pact;
    this.out = out;
    this.terminal = terminal;
    int sites = pact.sites().size();
    int victims = Math.max(1, sites / 24);
    asker = pact.site(1);
    killed = pact.sites().subList(sites / 2, sites / 2 + victims);
    paused = pact.sites().subList(sites - victims, sites);
    // The question asks for more than 40 sites. Of 48, 44 are left to answer it.
    int threshold = Math.min(40, (sites - 2 * victims) * 40 / 44);
    flagship = Question.of(flagshipSql(threshold)).withMinCoverage(0.75);
  }

  public void run() throws IOException {
    say("An analyst at " + asker.site() + " asks: which networks hit many of us, and are known?");
    out.println(flagship.sql().indent(2));
    out.print(CoverageText.summary(ask(flagship)));

    say("The logs hold both sides of each conversation. Who has been talking to a known botnet?");
    out.println(CALLS_TO_BOTNETS.sql().indent(2));
    out.println(Format.TABLE.render(ask(CALLS_TO_BOTNETS)));
    out.println("Each site shows its own hosts as pseudonyms, which only it can resolve.");

    say("Every site has the default policy, so nobody can simply collect its logs.");
    out.println(RAW_LOGS.sql().indent(2));
    expectRefusal(RAW_LOGS, "A site released its whole log.");

    say(
        "The first question again, while we kill "
            + names(killed)
            + " and freeze "
            + names(paused)
            + ".");
    Answer answer = askThroughFailures();
    out.println(Format.TABLE.render(answer));
    out.println(CoverageText.summary(answer));
    out.println("The rows are exact over the snapshots in the manifest, which begins:\n");
    CoverageText.manifest(answer.manifest())
        .lines()
        .limit(5 + answer.manifest().missing().size())
        .forEach(out::println);

    say("An analyst who insists on every site gets a refusal, never a partial answer.");
    expectRefusal(
        flagship.withMinCoverage(1).withDeadline(Duration.ofSeconds(5)),
        "An answer claimed to cover dead sites.");

    say(
        "Now we kill "
            + asker.site()
            + ", and give the answer's ID to "
            + pact.site(0).site()
            + ".");
    asker.process().kill();
    Answer fetched = pact.site(0).client().fetch(answer.id());
    if (!fetched.json().equals(answer.json())) {
      throw new IOException("The fetched answer differs from the first. That is a bug in Muster.");
    }
    out.println("The same answer comes back, byte for byte.");
    out.append(CoverageText.summary(fetched)).flush();
  }

  /** Brings back the sites that {@link #run} broke. */
  public void heal() throws IOException {
    for (PactSite site : paused) {
      site.process().resume();
    }
    pact.start(Stream.concat(killed.stream(), Stream.of(asker)).toList());
  }

  private Answer askThroughFailures() throws IOException {
    for (PactSite site : paused) {
      site.process().pause();
    }
    CompletableFuture<Void> killing = CompletableFuture.runAsync(this::kill);
    Answer answer = ask(flagship);
    killing.join();
    return answer;
  }

  private void kill() {
    try {
      for (PactSite site : killed) {
        site.process().kill();
      }
    } catch (IOException trouble) {
      throw new UncheckedIOException(trouble);
    }
  }

  private void expectRefusal(Question question, String otherwise) throws IOException {
    try {
      ask(question);
    } catch (PeerException refusal) {
      out.print(Errors.explain(refusal, question.sql()));
      return;
    }
    throw new IOException(otherwise + " That is a bug in Muster.");
  }

  private Answer ask(Question question) throws IOException {
    long start = System.nanoTime();
    Answer answer = ProgressLine.ask(asker.client(), question, out, terminal);
    out.printf("%d rows in %.1f s%n", answer.rows().size(), (System.nanoTime() - start) / 1e9);
    return answer;
  }

  private void say(String heading) {
    out.printf(terminal ? "%n\033[1m== %s\033[0m%n%n" : "%n== %s%n%n", heading);
  }

  private static String names(List<PactSite> sites) {
    return sites.stream().map(PactSite::site).collect(joining(", "));
  }

  private static String flagshipSql(int threshold) {
    return """
      WITH widespread AS (
        SELECT src_ip FROM flows
        WHERE ts >= now() - INTERVAL '15' MINUTE
        GROUP BY src_ip HAVING count(DISTINCT site) > %d)
      SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip) AS sources,
             sum(f.bytes) AS total_bytes
      FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
      WHERE f.ts >= now() - INTERVAL '15' MINUTE
        AND EXISTS (SELECT 1 FROM blocklist b
                    WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
      GROUP BY 1 ORDER BY total_bytes DESC, net LIMIT 10"""
        .formatted(threshold);
  }
}
