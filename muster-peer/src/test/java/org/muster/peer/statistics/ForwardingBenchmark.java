package org.muster.peer.statistics;

import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import org.muster.core.execution.*;
import org.muster.core.memory.*;
import org.muster.core.plan.*;
import org.muster.core.query.*;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.physical.*;
import org.muster.engine.rows.*;
import org.muster.engine.rows.packing.*;
import org.muster.engine.rows.screening.*;
import org.muster.engine.run.Computation;

/**
 * Compares merging a {@link RecordedCell}'s rows with forwarding each site's 64 pieces. Its
 * argument is the folder.
 */
public class ForwardingBenchmark {
  static Workspace workspace;

  static Computation computation(Query q) {
    return new Computation(q, QueryLists.NONE, workspace, Spools.TEMPORARY, new PlanCounts());
  }

  static long t() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static long rest(Query q, List<Bundle> in0) throws Exception {
    Layout one = Layout.newBuilder().setPartitions(1).build();
    List<Bundle> in = new ArrayList<>(in0);
    long s = t();
    for (int st = 1; st < q.getPlan().getStagesCount() - 1; st++) {
      in.addAll(computation(q).reduce(st, in, one));
      workspace.tidy();
    }
    return t() - s;
  }

  public static void main(String[] a) throws Exception {
    workspace =
        new Workspace(Path.of(a[0], "spill"), new HeapAccounts(682L << 20).open(HeapUse.OPERATORS));
    RecordedCell cell = new RecordedCell(Path.of(a[0]));
    var sh = cell.shapes();
    Map<String, Double> m = new TreeMap<>();
    Layout l = Layout.newBuilder().setPartitions(64).build();
    int n = 0;
    for (int r = -sh.size() / 4; r < sh.size(); r++) {
      int p = Math.floorMod(r, sh.size());
      if (r == 0) {
        m.clear();
        n = 0;
      }
      Query q = cell.query(p).toBuilder().setCellBits(6).build();
      Plan plan = q.getPlan();
      if (plan.getListsCount() > 0) continue;
      List<Submission> subs = new ArrayList<>();
      for (int s = 0; s < 47; s++)
        if (s != org.muster.testkit.synthetic.LogDesign.FIRST_FLOODED_SITE)
          subs.add(cell.submission(p, s));
      long rows =
          subs.stream()
              .flatMap(s -> s.rows().getBatchesList().stream())
              .mapToLong(Batch::getRows)
              .sum();
      if (rows < 100000) continue;
      n++;
      long s0 = t();
      Bundle seal = computation(q).merge(subs).rows();
      m.merge("merge ms", (t() - s0) / 1e6, Double::sum);
      workspace.tidy();
      m.merge("reduce merged ms", rest(q, List.of(seal)) / 1e6, Double::sum);
      m.merge("seal kB", seal.getSerializedSize() / 1e3, Double::sum);
      m.merge("k rows", rows / 1e3, Double::sum);
      s0 = t();
      new Screening(plan, subs).complete();
      m.merge("screen ms", (t() - s0) / 1e6, Double::sum);
      List<Bundle> cut = new ArrayList<>();
      double big = 0, bigCut = 0;
      for (Submission s : subs) {
        Bundle.Builder b = Bundle.newBuilder();
        for (Batch x : s.rows().getBatchesList()) {
          Exchange e = plan.getExchanges(x.getExchange());
          if (e.getDistribution() != Exchange.Distribution.HASH || x.getRows() == 0) {
            b.addBatches(x);
            continue;
          }
          var f = Field.of(e.getTypesList());
          Rows all = Rows.empty(f);
          new Batches(f, List.of(x)).read().forEachRemaining(all::append);
          s0 = t();
          Packer w = new Packer(x.getExchange(), e, false, new OutputBudget(null));
          w.acceptSorted(all);
          w.finish();
          m.merge("site packs whole ms", (t() - s0) / 1e6, Double::sum);
          s0 = t();
          var h = new HashPartitioner(plan, x.getExchange(), l, new OutputBudget(null));
          h.acceptSorted(all);
          var ps = h.finish();
          m.merge("site packs pieces ms", (t() - s0) / 1e6, Double::sum);
          ps.stream().filter(y -> y.getRows() > 0).forEach(b::addBatches);
        }
        Bundle c = b.build();
        cut.add(c);
        m.merge("sent kB", s.rows().getSerializedSize() / 1e3, Double::sum);
        m.merge("sent in pieces kB", c.getSerializedSize() / 1e3, Double::sum);
        if (s.rows().getSerializedSize() > big) {
          big = s.rows().getSerializedSize();
          bigCut = c.getSerializedSize();
        }
      }
      m.merge("largest kB", big / 1e3, Double::sum);
      m.merge("largest in pieces kB", bigCut / 1e3, Double::sum);
      s0 = t();
      for (int x = 0; x < plan.getExchangesCount(); x++)
        Batches.of(x, Field.of(plan.getExchanges(x).getTypesList()), cut)
            .read()
            .forEachRemaining(_ -> {});
      m.merge("only unpack pieces ms", (t() - s0) / 1e6, Double::sum);
      m.merge("reduce pieces ms", rest(q, cut) / 1e6, Double::sum);
    }
    System.out.println(n + " passes");
    for (var e : m.entrySet()) System.out.printf("%-26s %.1f%n", e.getKey(), e.getValue() / n);
    System.exit(0);
  }
}
