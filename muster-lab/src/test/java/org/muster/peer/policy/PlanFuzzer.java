package org.muster.peer.policy;

import static org.muster.store.SampleRows.blocklist;
import static org.muster.store.SampleRows.flows;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.InvalidPlanException;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.query.Query;
import org.muster.engine.LocalPact;
import org.muster.engine.rows.QueryException;
import org.muster.lab.fuzz.Edits;

/**
 * A plan from another site, from its bytes through the policy to a real engine's rows. It may be
 * declined, or fail as a query. Any fault of the peer's own is a finding.
 */
public final class PlanFuzzer {
  private static final Policy STRICT =
      Policy.STANDARD.with("flows.dst_ip", "/24 /48").with("firewall.ts", "1m");

  private static final List<ByteString> SOUND =
      SampleQuestions.all().stream().map(sql -> SampleQuestions.plan(sql).toByteString()).toList();

  private static final Supplier<LocalPact> SITE = Suppliers.memoize(PlanFuzzer::openSite);

  private PlanFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    try {
      Plan plan = Plan.parseFrom(bytesOf(input));
      PlanTracer.releasedColumns(plan, Policy.STANDARD);
      new Disclosure(Query.newBuilder().setPlan(plan).build()).ofRunning();
      if (isSound(plan)) {
        SITE.get().run(plan, 1);
      }
      PlanTracer.releasedColumns(plan, STRICT);
    } catch (InvalidProtocolBufferException | Declined | QueryException turnedAway) {
      // As it should be.
    }
  }

  public static List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>();
    for (int number = 0; number < SOUND.size(); number++) {
      seeds.add(SOUND.get(number).toByteArray());
      seeds.add(new byte[] {0, (byte) number, 0, 1, 0, 0, 0, 0, 0, 0, 5, 1});
    }
    return seeds;
  }

  /** No message begins with a zero. Such an input names a sound plan, and edits it. */
  private static ByteString bytesOf(byte[] input) {
    if (input.length < 2 || input[0] != 0) {
      return ByteString.copyFrom(input);
    }
    ByteString sound = SOUND.get(Math.floorMod(input[1], SOUND.size()));
    return Edits.apply(sound, ByteBuffer.wrap(input, 2, input.length - 2));
  }

  /** No peer lets a plan reach its engine before the plan has passed this check. */
  private static boolean isSound(Plan plan) {
    try {
      PlanChecker.check(plan);
      return true;
    } catch (InvalidPlanException malformed) {
      return false;
    }
  }

  private static LocalPact openSite() {
    try {
      Path folder = Files.createTempDirectory("muster-fuzz-");
      LocalPact site = new LocalPact(folder, 1);
      site.store(0).append(flows(SampleQuestions.NOW.toEpochMilli() - 5, 5));
      site.store(0).append(blocklist("10.0.0.0/8", "2001:db8::/32"));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(folder)));
      return site;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void remove(Path folder) {
    try {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
