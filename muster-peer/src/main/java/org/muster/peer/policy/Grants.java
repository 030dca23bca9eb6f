package org.muster.peer.policy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Audience;
import org.muster.core.query.Terms;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.BlockingCalls;
import org.muster.peer.api.Routes;
import org.muster.peer.http.HttpException;
import org.muster.peer.saved.JsonFiles;
import org.slf4j.LoggerFactory;

/** The grants that are in force, and the HTTP calls that make and end them. Thread-safe. */
public final class Grants {
  private static final int MOST_GRANTS = 100;
  private static final int MOST_TIMES = 1_000;
  private static final long SWEEP_EVERY_MILLIS = 10_000;
  private static final Duration LONGEST = Duration.ofDays(30);
  private static final String NAME_THE_SITES =
      "Name the sites, kinds or regions that the grant is for.";

  private record Request(
      @Nullable List<String> names,
      @Nullable List<String> kinds,
      @Nullable List<String> regions,
      int times,
      long expiresInMs) {}

  /**
   * A grant ends by whichever clock gets there first, so that setting the time back does not
   * prolong it.
   */
  private record InForce(Grant grant, Audience audience, long untilMillis, long untilOnLoop) {}

  private final Loop loop;
  private final Executor thread;
  private final Supplier<Roster> roster;
  private final JsonFiles<Grant> files;
  private final List<InForce> grants = new CopyOnWriteArrayList<>();

  /** Blocks. The executor must run one task at a time. */
  public Grants(Loop loop, Executor thread, Supplier<Roster> roster, Disk disk) throws IOException {
    this.thread = thread;
    this.loop = loop;
    this.roster = roster;
    this.files = new JsonFiles<>(disk, Grant.class);
    files.forEach(this::enforce);
    loop.execute(this::sweep);
  }

  /** A file that outlasted its grant would revive it at a start under a clock that was set back. */
  private void sweep() {
    if (grants.stream().anyMatch(this::hasExpired)) {
      thread.execute(
          () -> {
            try {
              remove(this::hasExpired);
            } catch (IOException e) {
              LoggerFactory.getLogger(Grants.class).warn("Cannot delete a grant: {}", e.toString());
            }
          });
    }
    loop.schedule(SWEEP_EVERY_MILLIS, this::sweep);
  }

  public void addTo(Routes routes) {
    BlockingCalls calls = new BlockingCalls(routes, thread);
    calls.addForAdministrators("GET /v1/grants", _ -> list());
    calls.addForAdministrators("POST /v1/grants", this::add);
    calls.addForAdministrators("DELETE /v1/grants/{id}", call -> revoke(call.name()));
  }

  /** Grants do not multiply one another: the largest counts. */
  int timesFor(String asker) {
    int times = 1;
    for (InForce each : grants) {
      if (!hasExpired(each) && each.audience().includes(asker, roster.get())) {
        times = Math.max(times, each.grant().times());
      }
    }
    return times;
  }

  private JsonNode list() throws IOException {
    remove(this::hasExpired);
    return JsonFiles.JSON.valueToTree(
        Map.of("grants", grants.stream().map(InForce::grant).toList()));
  }

  private JsonNode add(Routes.Call call) throws HttpException, IOException {
    Request request = JsonFiles.readRequest(call.exchange(), Request.class);
    if (request.times() < 2
        || request.times() > MOST_TIMES
        || request.expiresInMs() <= 0
        || request.expiresInMs() > LONGEST.toMillis()) {
      throw HttpException.badRequest(
          "A grant is of 2 to 1,000 times the limits, for up to 30 days.");
    }
    Grant grant =
        new Grant(
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()),
            words(request.names()),
            words(request.kinds()),
            words(request.regions()),
            request.times(),
            Timestamps.format(loop.wallClock() + request.expiresInMs()),
            call.caller().name());
    Optional<String> objection =
        grant.audience().isAll()
            ? Optional.of(NAME_THE_SITES)
            : Audience.objection(
                grant.audience().address(Terms.getDefaultInstance()), roster.get());
    remove(this::hasExpired);
    if (objection.isPresent() || grants.size() >= MOST_GRANTS) {
      throw HttpException.badRequest(objection.orElse("There are 100 grants already. Revoke one."));
    }
    files.write(grant.id(), grant);
    enforce(grant);
    LoggerFactory.getLogger(Grants.class)
        .info(
            "event=grant by={} times={} until={} to=\"{}\"",
            grant.grantedBy(),
            grant.times(),
            grant.until(),
            grant.audience());
    return JsonFiles.JSON.valueToTree(grant);
  }

  private JsonNode revoke(String id) throws HttpException, IOException {
    Predicate<InForce> isMeant = each -> each.grant().id().equals(id);
    if (grants.stream().noneMatch(isMeant)) {
      throw new HttpException(
          404, "not_found", "There is no such grant. `muster grant list` shows them.");
    }
    remove(isMeant);
    return list();
  }

  private void remove(Predicate<InForce> test) throws IOException {
    for (InForce each : List.copyOf(grants)) {
      if (test.test(each)) {
        files.delete(each.grant().id());
        grants.remove(each);
      }
    }
  }

  private void enforce(Grant grant) {
    grants.add(
        new InForce(
            grant,
            grant.audience(),
            grant.untilMillis(),
            loop.now() + grant.untilMillis() - loop.wallClock()));
  }

  private boolean hasExpired(InForce grant) {
    return loop.wallClock() >= grant.untilMillis() || loop.now() >= grant.untilOnLoop();
  }

  /** Taking an empty list for one that was not given would widen the grant. */
  private static List<String> words(@Nullable List<String> given) throws HttpException {
    if (given != null && given.isEmpty()) {
      throw HttpException.badRequest("An empty list matches no site. " + NAME_THE_SITES);
    }
    return given == null ? List.of() : given.stream().map(String::valueOf).toList();
  }
}
