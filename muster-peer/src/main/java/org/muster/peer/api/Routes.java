package org.muster.peer.api;

import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.peer.http.RequestRouter;

/**
 * The table of calls, filled before the server starts. A call is named as in {@code "GET
 * /v1/answers/{id}"}; only a path's last part can be a parameter.
 */
public final class Routes implements RequestRouter {
  private static final String BEARER = "Bearer ";
  private static final long SMALL_BODY_BYTES = 256 << 10;

  /** A proxy may send the whole URL. */
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*/?");

  /**
   * A request that has found its route.
   *
   * @param parameter the path's last part
   */
  public record Call(Exchange exchange, Caller caller, String parameter) {
    /** The path's last part, with its percent escapes decoded. */
    public String name() throws HttpException {
      try {
        return new QueryStringDecoder(parameter).path();
      } catch (IllegalArgumentException malformed) {
        throw HttpException.badRequest("The URL is malformed: " + malformed.getMessage());
      }
    }
  }

  /**
   * The handler of one call. It must not block, and replies through the call's exchange, at once or
   * later.
   */
  public interface Endpoint {
    void serve(Call call) throws HttpException, IOException;

    default int statusOfFailingDisk() {
      return HttpException.FAILING_DISK;
    }
  }

  private record Route(
      String method, String path, Optional<Right> right, long maxBodyBytes, Endpoint endpoint) {
    boolean matches(String requested) {
      int parameter = path.indexOf('{');
      return parameter < 0
          ? path.equals(requested)
          : requested.regionMatches(0, path, 0, parameter)
              && requested.lastIndexOf('/') == parameter - 1;
    }
  }

  private final Caller.Directory callers;
  private final Map<String, Route> guarded = new LinkedHashMap<>();
  private final Map<String, Handler> open = new LinkedHashMap<>();
  private final Map<String, Handler> openFolders = new LinkedHashMap<>();

  public Routes(Caller.Directory callers) {
    this.callers = callers;
  }

  /** Adds a call that any of the site's tokens may make. */
  public void add(String name, Endpoint endpoint) {
    add(name, Optional.empty(), SMALL_BODY_BYTES, endpoint);
  }

  public void add(String name, Right right, Endpoint endpoint) {
    add(name, Optional.of(right), SMALL_BODY_BYTES, endpoint);
  }

  public void add(String name, Right right, long maxBodyBytes, Endpoint endpoint) {
    add(name, Optional.of(right), maxBodyBytes, endpoint);
  }

  private void add(String name, Optional<Right> right, long maxBodyBytes, Endpoint endpoint) {
    int space = name.indexOf(' ');
    guarded.put(
        name,
        new Route(
            name.substring(0, space), name.substring(space + 1), right, maxBodyBytes, endpoint));
  }

  /** Adds a page outside {@code /v1}, which anyone may GET without a token. */
  public void addOpen(String path, Handler handler) {
    open.put(path, handler);
  }

  /** Adds all the pages below a top-level folder, such as {@code /console/}, in the same way. */
  void addOpenFolder(String folder, Handler handler) {
    openFolders.put(folder, handler);
  }

  @Override
  public Action route(HttpRequest head) throws HttpException {
    head.setUri(SCHEME_AND_HOST.matcher(head.uri()).replaceFirst("/"));
    String path = new QueryStringDecoder(head.uri()).rawPath();
    // The server's codec leaves the body out of a reply to HEAD.
    String method = head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
    String folder = path.substring(0, path.indexOf('/', 1) + 1);
    Handler page = open.getOrDefault(path, openFolders.get(folder));
    if (page != null && method.equals("GET")) {
      return new Action(0, false, page);
    }
    if (!path.startsWith("/v1")) {
      throw notFound(path);
    }
    Caller caller = identify(head);
    Route route = find(method, path);
    if (route.right().isPresent() && !caller.rights().contains(route.right().get())) {
      String right = route.right().get().name().toLowerCase(Locale.ROOT);
      throw new HttpException(403, "forbidden", "This token has no right to " + right + ".");
    }
    String parameter = path.substring(path.lastIndexOf('/') + 1);
    return new Action(
        route.maxBodyBytes(),
        true,
        route.endpoint().statusOfFailingDisk(),
        exchange -> {
          exchange.assignTo(caller.name());
          route.endpoint().serve(new Call(exchange, caller, parameter));
        });
  }

  @Override
  public CompletableFuture<?> prepare(HttpRequest head) {
    Optional<String> token = tokenOf(head);
    return token.isPresent() ? callers.refreshFor(token.get()) : RequestRouter.super.prepare(head);
  }

  private static Optional<String> tokenOf(HttpRequest head) {
    return Optional.ofNullable(head.headers().get(HttpHeaderNames.AUTHORIZATION))
        .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(header -> header.substring(BEARER.length()).strip());
  }

  private Caller identify(HttpRequest head) throws HttpException {
    return tokenOf(head)
        .flatMap(callers::findRefreshed)
        .orElseThrow(
            () ->
                new HttpException(
                    401,
                    "unauthorized",
                    "The token is missing, has expired, or is not one of this site's."
                        + " Send it as 'Authorization: Bearer TOKEN'."));
  }

  private Route find(String method, String path) throws HttpException {
    List<Route> atPath = guarded.values().stream().filter(route -> route.matches(path)).toList();
    if (atPath.isEmpty()) {
      throw notFound(path);
    }
    return atPath.stream()
        .filter(route -> route.method().equals(method))
        .findFirst()
        .orElseThrow(
            () ->
                new HttpException(
                        405,
                        "wrong_method",
                        "Use " + atPath.getFirst().method() + " for " + path + ".")
                    .withHeader(
                        "Allow",
                        atPath.stream()
                            .map(route -> route.method().replace("GET", "GET, HEAD"))
                            .distinct()
                            .collect(joining(", "))));
  }

  private HttpException notFound(String path) {
    HttpException reply =
        new HttpException(
            404,
            "not_found",
            "There is nothing at " + path + ". /openapi.yaml describes the calls.");
    guarded.keySet().forEach(reply.error().putArray("calls")::add);
    return reply;
  }
}
