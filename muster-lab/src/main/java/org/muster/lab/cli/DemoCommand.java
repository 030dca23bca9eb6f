package org.muster.lab.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import org.muster.client.display.StatusLine;
import org.muster.lab.demo.Demo;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.testkit.synthetic.LogDesign;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "demo", description = "Start a local pact, and ask it a question while sites fail.")
public final class DemoCommand implements Callable<Integer> {
  private static final int USUAL_SITES = 48;
  private static final long BYTES_PER_SITE = 300L << 20;

  @Spec private CommandSpec spec;

  @Option(names = "--sites", description = "Default: 48, or fewer where memory is short.")
  private int sites = affordableSites();

  // Leaves a pact to explore. It is off so that the demo leaves no process behind. Turn it on to
  // ask questions of your own. See journal/off-by-default.md.
  @Option(names = "--keep", description = "Leave the pact running, and say how to reach it.")
  private boolean keep;

  @Override
  public Integer call() throws IOException {
    if (sites < Demo.FEWEST_SITES) {
      throw new ParameterException(
          spec.commandLine(), "The demo needs " + Demo.FEWEST_SITES + " sites at least.");
    }
    PrintWriter out = spec.commandLine().getOut();
    out.printf("Starting %d sites, each a process with its own keys and logs ...%n", sites);
    TestPact founded =
        TestPact.found(
            Files.createTempDirectory("muster-demo-"),
            PactDesign.of(sites)
                .withLogs(PactDesign.DEFAULT_SCALE, new LogDesign.TwoWay(0, 0))
                .withDefaultPolicy(true));
    TestPact pact = keep ? founded.detached() : founded;
    // As a hook, so that Ctrl-C leaves nothing behind either.
    Thread cleaner = new Thread(() -> remove(pact));
    Runtime.getRuntime().addShutdownHook(cleaner);

    Demo demo = new Demo(pact.start(), out, StatusLine.isTerminal());
    demo.run();
    if (keep) {
      demo.heal();
      Runtime.getRuntime().removeShutdownHook(cleaner);
      out.printf("%s", directions(pact));
    } else {
      out.printf("%nStopping the pact. To try it yourself, run ./muster demo --keep%n");
    }
    return ExitCode.OK;
  }

  private static int affordableSites() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(memory / BYTES_PER_SITE, Demo.FEWEST_SITES, USUAL_SITES);
  }

  private static String directions(TestPact pact) {
    PactSite site = pact.site(0);
    HostAndPort sql = HostAndPort.fromString(site.sqlAddress());
    return """

        The pact is whole again, and keeps running. docs/investigation.md walks through an attack on it.

          console   %1$s/#token=%2$s
          commands  export MUSTER_URL=%1$s MUSTER_TOKEN=%2$s
          shell     ./muster shell --url %1$s --token %2$s
          psql      PGPASSWORD=%2$s psql -h %3$s -p %4$d -U analyst muster
          stop it   ./muster cluster down --dir %5$s
        """
        .formatted(site.url(), site.token(), sql.getHost(), sql.getPort(), pact.folder());
  }

  private void remove(TestPact pact) {
    try {
      pact.close();
      MoreFiles.deleteRecursively(pact.folder(), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException trouble) {
      spec.commandLine().getErr().println("Could not clear " + pact.folder() + ": " + trouble);
    }
  }
}
