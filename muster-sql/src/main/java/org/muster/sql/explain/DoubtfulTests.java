package org.muster.sql.explain;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Column;
import org.muster.core.query.Cautions;
import org.muster.core.query.Cautions.Masking;
import org.muster.core.query.Warnings;
import org.muster.core.roster.Member;
import org.muster.core.schema.Direction;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Schema;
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
  private static final ImmutableSet<Operator> EQUALITIES =
      ImmutableSet.of(
          Operator.EQUAL, Operator.NOT_EQUAL, Operator.IS_NOT_DISTINCT_FROM, Operator.IN);
  private static final ImmutableSet<Operator> OTHER_TESTS =
      ImmutableSet.of(
          Operator.LESS,
          Operator.LESS_OR_EQUAL,
          Operator.GREATER,
          Operator.GREATER_OR_EQUAL,
          Operator.IP_IN,
          Operator.LIKE,
          Operator.REGEX_MATCH);
  private static final ImmutableList<IpNetwork> PRIVATE_NETWORKS =
      Stream.of("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7")
          .map(IpNetwork::parse)
          .collect(ImmutableList.toImmutableList());

  private final List<Member> members;

  /** The stored column that each variable is a copy of. */
  private final Map<Term, Column> copies = new HashMap<>();

  /** The variables whose values are made from a column that sites mask. */
  private final Set<Term> masked = new HashSet<>();

  private final Map<String, Set<String>> domains = new HashMap<>();
  private final Set<String> mistakes = new LinkedHashSet<>();
  private final Set<String> namedSites = new LinkedHashSet<>();
  private Masking masking = Masking.HARMLESS;

  private DoubtfulTests(List<Member> members) {
    this.members = members;
  }

  /**
   * Reads one question.
   *
   * @param query as it was bound, since a rewrite may drop a test or add one
   * @param members those that are asked
   */
  public static Cautions in(QueryTree query, List<Member> members) {
    DoubtfulTests tests = new DoubtfulTests(members);
    tests.visit(query.root());
    return Cautions.newBuilder()
        .addAllWarnings(
            tests.mistakes.stream().map(text -> Warnings.of("never_matches", text)).toList())
        .addAllNamedSites(Iterables.limit(tests.namedSites, MOST_NAMED_SITES))
        .setMasking(tests.masking)
        .build();
  }

  private void visit(Node node) {
    node.inputs().forEach(this::visit);
    switch (node) {
      case Node.Scan scan ->
          scan.columns()
              .forEach(
                  (variable, position) ->
                      read(variable, Schema.columns(scan.table()).get(position)));
      case Node.Project project -> project.assignments().forEach(this::define);
      case Node.Aggregate aggregate -> aggregate.keys().forEach(this::define);
      case Node.Union union -> defineAll(union);
      default -> {}
    }
    List<Term> terms = node.terms();
    if ((node instanceof Node.Aggregate || node instanceof Node.Window)
        && terms.stream().anyMatch(this::isMasked)) {
      node.outputs().stream().filter(output -> output.type().isAddress()).forEach(masked::add);
    }
    boolean isWithinOneSite = terms.stream().anyMatch(this::equatesSites);
    terms.forEach(term -> inspect(term, isWithinOneSite));
  }

  private void read(Variable variable, Column column) {
    copies.put(variable, column);
    if (Pseudonyms.appliesTo(column)) {
      masked.add(variable);
    }
  }

  private void define(Variable variable, Term value) {
    if (copies.containsKey(value)) {
      copies.put(variable, copies.get(value));
    }
    if (isMasked(value)) {
      masked.add(variable);
    }
  }

  /** A union's column is a copy only if it is one of the same name in every branch. */
  private void defineAll(Node.Union union) {
    List<Map<Variable, Term>> branches = union.branches().stream().map(union::definitions).toList();
    branches.forEach(branch -> branch.forEach(this::define));
    for (Map<Variable, Term> branch : branches) {
      branch.forEach(
          (variable, value) -> {
            if (!nameOf(variable).equals(nameOf(value))) {
              copies.remove(variable);
            }
          });
    }
  }

  private boolean equatesSites(Term term) {
    // An IN of rows is bound to its test, and to a search for rows where that test is NULL.
    return Stream.of(Operator.AND, Operator.IS_NULL)
            .flatMap(around -> term.argumentsOf(around).stream())
            .anyMatch(this::equatesSites)
        || (term.is(Operator.EQUAL)
            && term.argumentsOf(Operator.EQUAL).stream()
                .allMatch(side -> nameOf(side).equals("site")));
  }

  private void inspect(Term term, boolean isWithinOneSite) {
    if (!(term instanceof Apply test)) {
      return;
    }
    test.arguments().forEach(argument -> inspect(argument, isWithinOneSite));
    boolean isEquality = EQUALITIES.contains(test.operator());
    if (!isEquality && !OTHER_TESTS.contains(test.operator())) {
      return;
    }
    List<Term> subjects = new ArrayList<>();
    List<Object> constants = new ArrayList<>();
    for (Term argument : test.arguments()) {
      if (withoutCasts(argument) instanceof Constant constant) {
        Optional.ofNullable(constant.value()).ifPresent(constants::add);
      } else {
        subjects.add(argument.type().isAddress() ? withoutCasts(argument) : argument);
      }
    }
    if (isEquality && subjects.size() == 1) {
      constants.forEach(constant -> checkPossible(subjects.getFirst(), constant, test.operator()));
    }
    // One site gives a host the same pseudonym in all of its records.
    boolean isUnaffected =
        subjects.size() > 1
            ? isEquality && isWithinOneSite && subjects.stream().allMatch(copies::containsKey)
            : constants.stream().allMatch(constant -> liesIn(Pseudonyms.RANGE, constant));
    if (!isUnaffected && masking != Masking.PRIVATE && subjects.stream().anyMatch(this::isMasked)) {
      masking =
          constants.stream().anyMatch(DoubtfulTests::isPrivate)
              ? Masking.PRIVATE
              : Masking.COMPARED;
    }
  }

  private void checkPossible(Term subject, Object constant, Operator test) {
    String column = nameOf(subject);
    Set<String> domain = domains.computeIfAbsent(column, this::domainOf);
    if (constant instanceof IpNetwork network
        && subject.type().equals(SqlType.INET)
        && network.bits() < network.address().width()) {
      note(
          "An address never equals the network %s. Write <<= to test whether it lies in it."
              .formatted(network));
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

  private void note(String mistake) {
    if (mistakes.size() < MOST_WARNINGS) {
      mistakes.add(mistake);
    }
  }

  /** All the values that a column can have. It is empty if they are not known. */
  private Set<String> domainOf(String column) {
    Stream<String> values =
        switch (column) {
          case "action" -> FirewallEvent.ACTIONS.stream();
          case "direction" -> Stream.of(Direction.values()).map(Direction::toString);
          case "site" -> members.stream().map(Member::site);
          case "kind" -> members.stream().map(Member::kind);
          case "region" -> members.stream().map(Member::region);
          default -> Stream.empty();
        };
    return values.collect(Collectors.toCollection(TreeSet::new));
  }

  private String nameOf(Term term) {
    return copies.getOrDefault(term, Column.getDefaultInstance()).getName();
  }

  private boolean isMasked(Term term) {
    return masked.contains(term)
        || (term instanceof Apply apply && apply.arguments().stream().anyMatch(this::isMasked));
  }

  private static Term withoutCasts(Term term) {
    return term.is(Operator.CAST) ? withoutCasts(term.argumentsOf(Operator.CAST).getFirst()) : term;
  }

  private static boolean isPrivate(Object constant) {
    return PRIVATE_NETWORKS.stream().anyMatch(network -> liesIn(network, constant));
  }

  private static boolean liesIn(IpNetwork range, Object constant) {
    return switch (constant) {
      case IpAddress address -> range.contains(address);
      case IpNetwork network -> range.contains(network.address());
      default -> false;
    };
  }
}
