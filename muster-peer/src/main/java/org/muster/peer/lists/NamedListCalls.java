package org.muster.peer.lists;

import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.Tlp;
import org.muster.core.lists.RefusedListException;
import org.muster.peer.api.BlockingCalls;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.http.HttpException;
import org.muster.peer.saved.JsonFiles;
import org.muster.sql.lists.Attachments;

/**
 * The HTTP calls that add, show and remove named lists. Only an administrator may change them,
 * because the peer reads its own files and network for them.
 */
public final class NamedListCalls {
  private static final long SHORTEST_MILLIS = 1_000;
  private static final long USUAL_MILLIS = Duration.ofHours(1).toMillis();
  private static final long LONGEST_MILLIS = Duration.ofDays(30).toMillis();

  private record Request(
      @Nullable String url,
      @Nullable String file,
      @Nullable Long refreshMs,
      @Nullable String tlp) {}

  private final NamedLists lists;

  private NamedListCalls(NamedLists lists) {
    this.lists = lists;
  }

  public static void addTo(Routes routes, NamedLists lists) {
    NamedListCalls calls = new NamedListCalls(lists);
    // A slow feed must hold up none of the peer's own threads.
    BlockingCalls table = new BlockingCalls(routes, Thread::startVirtualThread);
    table.add(
        "GET /v1/named-lists",
        call -> JSON.valueToTree(Map.of("named_lists", lists.describeAll(administers(call)))));
    table.add("GET /v1/named-lists/{name}", call -> lists.describe(call.name(), administers(call)));
    table.addForAdministrators("PUT /v1/named-lists/{name}", calls::put);
    table.addForAdministrators("DELETE /v1/named-lists/{name}", calls::delete);
  }

  private static boolean administers(Call call) {
    return call.caller().rights().contains(Right.ADMINISTER);
  }

  private JsonNode put(Call call) throws HttpException, IOException {
    Request request = JsonFiles.readRequest(call.exchange(), Request.class);
    Tlp tlp;
    try {
      Attachments.checkName(call.name());
      tlp = request.tlp() == null ? null : Tlp.named(request.tlp());
    } catch (IllegalArgumentException unusable) {
      throw HttpException.badRequest(String.valueOf(unusable.getMessage()));
    }
    long refreshMillis =
        Objects.requireNonNullElse(
            request.refreshMs(),
            lists.sourceOf(call.name()).map(ListSource::refreshMillis).orElse(USUAL_MILLIS));
    if (refreshMillis < SHORTEST_MILLIS || refreshMillis > LONGEST_MILLIS) {
      throw HttpException.badRequest(
          "The time between refreshes must be from a second to 30 days.");
    }
    try {
      lists.put(new ListSource(call.name(), urlOf(request), refreshMillis, tlp));
    } catch (RefusedListException refused) {
      throw HttpException.badRequest("Nothing was changed, because " + refused.reason() + ".");
    }
    return lists.describe(call.name(), true);
  }

  private JsonNode delete(Call call) throws HttpException, IOException {
    lists.describe(call.name(), true);
    lists.delete(call.name());
    return JSON.createObjectNode().put("deleted", true);
  }

  private static URI urlOf(Request request) throws HttpException {
    String url = request.url();
    String file = request.file();
    if (url != null && file == null && SiteConfiguration.isWebUrl(url)) {
      return URI.create(url);
    } else if (url == null && file != null && file.startsWith("/") && !file.contains("\0")) {
      return Path.of(file).toUri();
    }
    throw HttpException.badRequest(
        "Give either an http or https URL without a user's name or a password, or a file's absolute path on the peer's machine.");
  }
}
