package org.muster.sql.bind;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/** Tables that travel beside the plan: the analyst's lists, and networks by owner or country. */
final class ListTables {
  private static final QueryTree UNKNOWN = new QueryTree(Node.Values.ONE_ROW, List.of(), List.of());

  private ListTables() {}

  static QueryTree scan(AttachedList list) {
    if (list.columnNames().isEmpty()) {
      return UNKNOWN;
    }
    Variety variety = list.reference().getRows() < 100 ? Variety.FEW : Variety.SOME;
    Map<Variable, Integer> columns = new LinkedHashMap<>();
    List<Term> values = new ArrayList<>();
    for (String name : list.columnNames()) {
      SqlType type = list.columnTypes().get(columns.size());
      boolean isHeldAsText = type.isInterval() || type.element() != null;
      Variable column = new Variable(name, isHeldAsText ? SqlType.TEXT : type, variety);
      columns.put(column, columns.size());
      values.add(Terms.cast(column, type));
    }
    Node scan = new Node.ListScan(list.reference(), columns);
    return values.equals(scan.outputs())
        ? new QueryTree(scan, scan.outputs(), list.columnNames())
        : new BoundQuery(scan, values, list.columnNames(), List.of()).close();
  }

  static QueryTree storedAnswer(List<Syntax> arguments, NameScope scope) {
    Object id =
        arguments.size() == 1
            ? TermBinder.constant(arguments.getFirst(), scope, SqlType.TEXT).value()
            : null;
    if (id == null && scope.statement().lacksColumns()) {
      return UNKNOWN;
    }
    return scan(
        scope
            .statement()
            .attachments()
            .find(AnswerReferences.listName(String.valueOf(id)))
            .filter(list -> AnswerReferences.idOfList(list.reference().getName()).isPresent())
            .orElseThrow(() -> new Rejection("write muster_answer('ID'), with the ID in quotes")));
  }

  /** The table, if the function is one of those that select networks. */
  static Optional<QueryTree> networks(String name, List<Syntax> arguments, NameScope scope) {
    return Arrays.stream(NetworkDirectory.Function.values())
        .filter(function -> function.sqlName.equals(name))
        .findFirst()
        .map(
            function -> {
              ImmutableSortedSet.Builder<String> keys = ImmutableSortedSet.naturalOrder();
              arguments.forEach(argument -> keys.add(key(function, argument, scope)));
              var selection = new NetworkDirectory.Selection(function, keys.build());
              return scan(scope.statement().attachments().networks(selection));
            });
  }

  private static String key(NetworkDirectory.Function function, Syntax argument, NameScope scope) {
    boolean isCountry = function == NetworkDirectory.Function.COUNTRY_NETWORKS;
    Constant value =
        isCountry
            ? TermBinder.constant(argument, scope, SqlType.TEXT, "ZZ")
            : TermBinder.constant(argument, scope, SqlType.BIGINT, "0");
    String key = Ascii.toUpperCase(String.valueOf(value.value()));
    if (!key.matches(isCountry ? "[A-Z]{2}" : "[0-9]+")) {
      throw argument.reject(
          isCountry
              ? "give a country's code of two letters, such as 'NL'"
              : "give an AS number, such as 64496");
    }
    return key;
  }
}
