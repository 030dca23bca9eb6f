package org.muster.runtime.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Directory;
import org.muster.core.roster.SiteDetails;
import org.muster.runtime.loop.EventLoops;
import org.muster.testkit.SeededPact;

/** A pact whose sites have real sockets, each on a loopback address of its own. */
final class Loopback implements AutoCloseable {
  private final EventLoops loops = new EventLoops(2);
  private final Map<Integer, InetSocketAddress> addresses = new HashMap<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  final SeededPact pact;

  Loopback(int founders) {
    pact = new SeededPact("links", founders, this::details);
  }

  static String name(int index) {
    return SeededPact.siteName(index);
  }

  InetSocketAddress address(int index) {
    return addresses.computeIfAbsent(index, _ -> freeAddress());
  }

  SiteDetails details(int index) {
    InetSocketAddress address = address(index);
    return SeededPact.plainDetails(index).toBuilder()
        .setAddress(address.getAddress().getHostAddress() + ":" + address.getPort())
        .build();
  }

  Endpoint start(int index) throws IOException {
    return start(index, UnaryOperator.identity());
  }

  Endpoint start(int index, UnaryOperator<LinkSettings> settings) throws IOException {
    return start(index, pact.key(name(index)), Tls.create(), settings);
  }

  Endpoint start(int index, SigningKey key, Tls tls, UnaryOperator<LinkSettings> settings)
      throws IOException {
    Endpoint endpoint =
        new Endpoint(
            loops.newLoop(),
            tls,
            new Credentials(key.notary(), new Directory(name(index), pact.roster())),
            settings.apply(LinkSettings.listeningOn(address(index))));
    endpoints.add(endpoint);
    return endpoint;
  }

  @Override
  public void close() {
    endpoints.forEach(endpoint -> endpoint.transport.close());
    loops.close();
  }

  private static InetSocketAddress freeAddress() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    InetAddress host =
        InetAddress.ofLiteral("127.201." + random.nextInt(256) + "." + random.nextInt(1, 255));
    try (ServerSocket probe = new ServerSocket(0, 1, host)) {
      return new InetSocketAddress(host, probe.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
