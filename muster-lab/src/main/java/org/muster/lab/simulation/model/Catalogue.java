package org.muster.lab.simulation.model;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.muster.core.query.Query;
import org.muster.lab.simulation.costs.CostTable;

/** The questions that a model engine knows by name: the built-in ones, and those of one table. */
public final class Catalogue {
  static final Catalogue BUILT_IN = new Catalogue(new CostTable(List.of()));

  /** Its label is that of its class in the load, such as "lookup". */
  private record Measured(String name, String label, Passes passes) implements ModelQuestion {}

  private final List<ModelQuestion> measured = new ArrayList<>();
  private final Map<String, ModelQuestion> byName;

  public Catalogue(CostTable table) {
    for (CostTable.Question question : table.questions()) {
      String name = question.shape() + "#" + measured.size();
      measured.add(new Measured(name, question.kind().label(), Passes.of(question)));
    }
    byName =
        Maps.uniqueIndex(
            Iterables.<ModelQuestion>concat(
                List.of(Shape.values()), List.of(ScoutedShape.values()), measured),
            ModelQuestion::name);
  }

  /** The table's questions. */
  public List<ModelQuestion> measured() {
    return List.copyOf(measured);
  }

  ModelPlan planOf(Query query) {
    String name = query.getSql().substring(0, query.getSql().indexOf(' '));
    return requireNonNull(byName.get(name), name).passes().of(query.getPlan());
  }
}
