package org.muster.client.export;

import static com.google.common.collect.ImmutableList.toImmutableList;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.display.CoverageText;
import org.muster.client.display.TextTable;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

/**
 * The distinct addresses and networks in one column of an answer, in the answer's order.
 *
 * @param pseudonyms how many values were left out because they are pseudonyms of masked hosts. No
 *     real host has such an address, so it would mean nothing to a firewall
 * @param own how many were left out because blocking them would block the exporting site's own
 *     hosts
 */
record Indicators(
    Answer answer, String column, SequencedSet<IpNetwork> networks, int pseudonyms, int own) {
  private static final Set<String> TYPES = Set.of("inet", "cidr");

  static Indicators of(Answer answer, @Nullable String wanted, List<IpNetwork> ownNetworks) {
    int column = choose(answer.columns(), wanted);
    SequencedSet<IpNetwork> networks = new LinkedHashSet<>();
    for (var row : answer.rows()) {
      if (!row.get(column).isNull()) {
        networks.add(IpNetwork.parseMasking(row.get(column).asText()));
      }
    }
    int all = networks.size();
    networks.removeIf(network -> Pseudonyms.RANGE.contains(network.address()));
    int real = networks.size();
    networks.removeIf(network -> ownNetworks.stream().anyMatch(own -> overlap(own, network)));
    return new Indicators(
        answer, answer.columns().get(column).name(), networks, all - real, real - networks.size());
  }

  /** Some firewalls take ::ffff:192.0.2.1 for 192.0.2.1. */
  private static boolean overlap(IpNetwork own, IpNetwork listed) {
    return holds(own, listed.address()) || holds(listed, own.address());
  }

  private static boolean holds(IpNetwork network, IpAddress address) {
    return network.contains(address) || address.otherForm().filter(network::contains).isPresent();
  }

  /** Never guesses between two columns, since one of them may hold the victims. */
  private static int choose(List<Answer.Column> columns, @Nullable String wanted) {
    List<Integer> possible =
        IntStream.range(0, columns.size())
            .filter(at -> TYPES.contains(columns.get(at).type()))
            .boxed()
            .collect(toImmutableList());
    if (possible.isEmpty()) {
      throw new IllegalArgumentException("This answer has no column of addresses or networks.");
    }
    List<Integer> matching =
        possible.stream()
            .filter(at -> wanted == null || columns.get(at).name().equals(wanted))
            .toList();
    if (matching.size() != 1) {
      List<String> names = possible.stream().map(at -> columns.get(at).name()).toList();
      throw new IllegalArgumentException(
          "Name the one column to export. These hold addresses or networks: %s."
              .formatted(TextTable.harmless(String.join(", ", names))));
    }
    return matching.getFirst();
  }

  /** Writes a single address without a prefix length, as most firewalls' lists do. */
  static String text(IpNetwork network) {
    return network.bits() == network.address().width()
        ? network.address().toString()
        : network.toString();
  }

  String coverage() {
    return CoverageText.share(answer);
  }

  /** Sentences that say where the indicators came from. None holds a line break. */
  List<String> provenance() {
    List<String> sentences = new ArrayList<>();
    sentences.add("Muster answer %s, column %s.".formatted(answer.name(), column));
    sentences.add("As of %s. Covers %s.".formatted(answer.asOf(), coverage()));
    if (pseudonyms > 0) {
      sentences.add("Pseudonyms of masked hosts left out: %d.".formatted(pseudonyms));
    }
    if (own > 0) {
      sentences.add("Entries that overlap this site's own networks left out: %d.".formatted(own));
    }
    answer.warnings().forEach(warning -> sentences.add("Warning: " + warning.message()));
    return sentences.stream().map(TextTable::harmless).toList();
  }
}
