package org.muster.peer.api;

import static org.muster.peer.api.Replies.JSON;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Optional;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.schema.IpAddress;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.http.HttpException;

/** Lets a site's own analysts translate one of its hosts to the host's pseudonym, and back. */
public final class PseudonymCalls {
  private PseudonymCalls() {}

  public static void addTo(Routes routes, Pseudonyms pseudonyms) {
    routes.add("GET /v1/pseudonyms/{address}", Right.ASK, call -> resolve(call, pseudonyms));
  }

  private static void resolve(Routes.Call call, Pseudonyms pseudonyms) throws HttpException {
    IpAddress given = addressIn(call);
    IpAddress host = pseudonyms.hostOf(given).orElse(given);
    Optional<IpAddress> pseudonym = pseudonyms.pseudonymOf(host);
    if (pseudonym.isEmpty()) {
      throw new HttpException(404, "not_found", whyNot(given, pseudonyms));
    }
    call.exchange()
        .reply(
            JSON.createObjectNode()
                .put("address", host.toString())
                .put("pseudonym", pseudonym.get().toString()));
  }

  private static IpAddress addressIn(Routes.Call call) throws HttpException {
    try {
      return IpAddress.parse(QueryStringDecoder.decodeComponent(call.parameter()));
    } catch (IllegalArgumentException malformed) {
      throw new HttpException(404, "not_found", "That is not an IP address.");
    }
  }

  private static String whyNot(IpAddress given, Pseudonyms pseudonyms) {
    if (!pseudonyms.masks()) {
      return "This site does not mask its hosts, and can resolve no other site's pseudonyms.";
    }
    if (pseudonyms.isOpaque(given)) {
      return given
          + " is no host. It stands for a part of this site's networks on its blocklist, or for a"
          + " logged address that lay in the range of pseudonyms.";
    }
    return Pseudonyms.RANGE.contains(given)
        ? given + " is not one of this site's pseudonyms. Only its own site can resolve it."
        : given + " is not in this site's networks, so this site shows it as it is.";
  }
}
