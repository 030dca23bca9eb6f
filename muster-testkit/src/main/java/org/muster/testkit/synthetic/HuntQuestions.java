package org.muster.testkit.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.testkit.questions.QuestionClass;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.questions.ShapeFile;

/**
 * The shapes of question that analysts ask during a hunt. They are in the resource folder {@code
 * hunt}, with a file for each class. This class adds the blanks that depend on the pact: addresses
 * that occur in its logs, and thresholds that suit its size.
 *
 * <p>{@code new ShapeMix(new HuntQuestions(logs, sites).shapes(), seed)} is the hunt's load.
 */
public final class HuntQuestions {
  private static final List<String> CAMPAIGNS = List.of("heron", "stoat", "vole");
  private static final List<PlantedAttack> PLANTED = List.of(PlantedAttack.values());

  private final LogDesign logs;
  private final Population population;
  private final int threshold;

  public HuntQuestions(LogDesign logs, int sites) {
    this.logs = logs;
    population = new Population(logs);
    threshold = LogDesign.threshold(sites);
  }

  public List<Shape> shapes() {
    return shapesIn(
        Stream.of(QuestionClass.values())
            .filter(kind -> kind != QuestionClass.OTHER)
            .map(kind -> resource(kind.label()))
            .collect(joining("\n")));
  }

  /**
   * Other shapes, which may use the same blanks as the hunt's. Throws {@link
   * IllegalArgumentException} if the text is not a {@link ShapeFile}.
   */
  public List<Shape> shapesIn(String text) {
    return ShapeFile.parse(resource("common") + "\n" + text, blanks());
  }

  private Map<String, Function<RandomGenerator, String>> blanks() {
    return Map.of(
        "threshold", random -> "" + random.nextInt(threshold * 3 / 4, threshold * 5 / 4 + 2),
        "address", random -> Addresses.text(suspect(random)),
        "destination", random -> Addresses.text(destination(random)),
        "network", random -> networkOf(suspect(random)),
        "addresses", random -> quoted(suspects(random).mapToObj(Addresses::text)),
        "networks", random -> quoted(suspects(random).mapToObj(HuntQuestions::networkOf)),
        "indicators", this::indicators);
  }

  /** An attacker that every site sees, a planted one, or more often a scanner. */
  private long suspect(RandomGenerator random) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> population.attacker(random.nextInt(Population.ATTACKERS));
      case 2 -> PLANTED.get(random.nextInt(PLANTED.size())).outsider();
      default -> population.scanner(random.nextLong());
    };
  }

  /** An outside address that the sites' own hosts call. */
  private long destination(RandomGenerator random) {
    return switch (random.nextInt(4)) {
      case 0 -> PlantedAttack.BEACON.outsider();
      case 1 -> PlantedAttack.EXFILTRATION.outsider();
      default ->
          TwoWayTraffic.popularService(logs.seed(), random.nextInt(4, 16 + logs.scaled(500)));
    };
  }

  /** Up to 1,000, and usually under 100. As with a real feed, nobody has seen most of them. */
  private LongStream suspects(RandomGenerator random) {
    int count = (int) StrictMath.pow(10, random.nextDouble(0.7, 3));
    return LongStream.concat(
            LongStream.of(suspect(random)),
            random
                .longs(count - 1)
                .map(roll -> roll % 3 == 0 ? population.scanner(roll) : Population.stranger(roll)))
        .distinct();
  }

  private String indicators(RandomGenerator random) {
    return suspects(random)
        .mapToObj(
            address ->
                "('%s'::inet, '%s')"
                    .formatted(
                        Addresses.text(address),
                        CAMPAIGNS.get(Math.floorMod(address, CAMPAIGNS.size()))))
        .collect(joining(", "));
  }

  private static String networkOf(long address) {
    return AddressBlock.around(address, 24, 48).text();
  }

  private static String quoted(Stream<String> texts) {
    return texts.distinct().collect(joining("', '", "'", "'"));
  }

  private static String resource(String name) {
    try {
      return Resources.toString(
          Resources.getResource(HuntQuestions.class, "hunt/" + name + ".sql"), UTF_8);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
