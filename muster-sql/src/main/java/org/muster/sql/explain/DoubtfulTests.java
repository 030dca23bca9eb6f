package org.muster.sql.explain;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.query.Cautions;
import org.muster.core.query.Warnings;
import org.muster.core.roster.Member;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Schema;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/** Finds the comparisons of a question that are valid, but may not mean what the analyst thinks. */
public final class DoubtfulTests {
  private static final int MOST_WARNINGS = 5;
  private static final int MOST_NAMED_SITES = 50;

  private final List<Member> members;
  private final Origins origins = new Origins(Origins::maskedInLogs);
  private final Origins prefixes = new Origins(DoubtfulTests::broughtPrefixes);
  private final BroughtPseudonyms brought;
  private final MaskingEffects masking = new MaskingEffects(origins);
  private final Set<Node> visited = Sets.newIdentityHashSet();
  private final Map<String, Set<String>> domains = new HashMap<>();
  private final Set<String> mistakes = new LinkedHashSet<>();
  private final Set<String> namedSites = new LinkedHashSet<>();

  private DoubtfulTests(List<Member> members, List<AttachedList> lists) {
    this.brought = new BroughtPseudonyms(lists);
    this.members = members;
  }

  /**
   * Reads one question.
   *
   * @param query as it was bound, since a rewrite may drop a test or add one
   * @param members those that are asked
   */
  public static Cautions in(
      QueryTree query, List<Member> members, List<AttachedList> lists, boolean isLocal) {
    DoubtfulTests tests = new DoubtfulTests(members, lists);
    tests.visit(query.root());
    return Cautions.newBuilder()
        .addAllWarnings(
            tests.mistakes.stream().map(text -> Warnings.of("never_matches", text)).toList())
        .addAllWarnings(tests.brought.warnings(isLocal))
        .addAllNamedSites(Iterables.limit(tests.namedSites, MOST_NAMED_SITES))
        .setMasking(tests.masking.worst())
        .build();
  }

  private void visit(Node node) {
    if (!visited.add(node)) {
      return;
    }
    if (node instanceof Node.Shared shared) {
      visit(shared.computation().root());
    }
    node.inputs().forEach(this::visit);
    origins.add(node);
    prefixes.add(node);
    List<Comparison> comparisons = Comparison.allIn(node);
    masking.inspect(node, comparisons);
    brought.inspect(node, comparisons);
    for (Comparison test : comparisons) {
      if (test.isEquality()
          && test.subjects().stream().anyMatch(this::holdsNetworks)
          && test.subjects().stream().anyMatch(term -> term.type().equals(SqlType.INET))) {
        note(
            "An address never equals a network of several, such as a subnet or one in a list. Write <<= to test whether it lies in it.");
      }
      if (test.isEquality() && test.subjects().size() == 1) {
        test.constants()
            .forEach(each -> checkPossible(test.subjects().getFirst(), each, test.operator()));
      }
    }
  }

  private void checkPossible(Term subject, Object constant, Operator test) {
    if (subject.is(Operator.COALESCE)) {
      Comparison choices = Comparison.of((Apply) subject);
      if (choices.subjects().size() == 1 && !choices.constants().contains(constant)) {
        checkPossible(choices.subjects().getFirst(), constant, test);
        return;
      }
    }
    String column = origins.nameOf(subject);
    Set<String> domain = domains.computeIfAbsent(column, this::domainOf);
    if (constant instanceof IpNetwork network
        && subject.type().equals(SqlType.INET)
        && network.bits() < network.address().width()) {
      note(
          "An address never equals the network %s. Write <<= to test whether it lies in it."
              .formatted(network));
    } else if (hasOtherPrefix(origins.definitionOf(subject), constant)) {
      note(
          "That subnet never equals %s, whose prefix has another length. Write the subnet's length after a slash."
              .formatted(constant));
    } else if (constant instanceof String text && !domain.isEmpty() && !domain.contains(text)) {
      note(
          "%s is never '%s' at the sites that were asked. It can be: %s."
              .formatted(
                  column,
                  Ascii.truncate(text, 64, "..."),
                  Ascii.truncate(String.join(", ", domain), 80, "..")));
    } else if (constant instanceof String site
        && column.equals("site")
        && test != Operator.NOT_EQUAL) {
      namedSites.add(site);
    }
  }

  private static boolean hasOtherPrefix(Term subject, Object constant) {
    Object value =
        constant instanceof IpAddress host ? new IpNetwork(host, host.width()) : constant;
    return subject.is(Operator.SUBNET)
        && value instanceof IpNetwork network
        && Comparison.withoutCasts(
                subject.argumentsOf(Operator.SUBNET).get(network.address().width() == 32 ? 1 : 2))
            instanceof Constant length
        && length.value() instanceof Long bits
        && bits != network.bits();
  }

  /** A text that is cast to inet has a prefix by its type, though it seldom has one in fact. */
  private boolean holdsNetworks(Term term) {
    return term.type().equals(SqlType.CIDR)
        || (term.type().equals(SqlType.PREFIXED) && prefixes.isTraced(term));
  }

  /** The columns in which a question brings an inet that is known to have a prefix. */
  private static List<Variable> broughtPrefixes(Node node) {
    Stream<Term> terms =
        node instanceof Node.Values values
            ? values.rows().stream().flatMap(List::stream)
            : node.terms().stream();
    boolean brings =
        node instanceof Node.ListScan
            || terms.anyMatch(
                term ->
                    Comparison.withoutCasts(term) instanceof Constant constant
                        && constant.value() instanceof IpNetwork);
    return node.outputs().stream()
        .filter(column -> brings && column.type().equals(SqlType.PREFIXED))
        .toList();
  }

  private void note(String mistake) {
    if (mistakes.size() < MOST_WARNINGS) {
      mistakes.add(mistake);
    }
  }

  /** All the values that a column can have. It is empty if they are not known. */
  private Set<String> domainOf(String column) {
    Stream<String> values =
        switch (column) {
          case "site" -> members.stream().map(Member::site);
          case "kind" -> members.stream().map(Member::kind);
          case "region" -> members.stream().map(Member::region);
          default -> Schema.findColumn(column).stream().flatMap(its -> its.choices().stream());
        };
    return values.collect(Collectors.toCollection(TreeSet::new));
  }
}
