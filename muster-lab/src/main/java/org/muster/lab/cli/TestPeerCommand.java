package org.muster.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.muster.cli.operating.PeerCommand;
import org.muster.lab.testpact.TestHooks;
import org.muster.peer.process.PeerHooks;
import picocli.CommandLine.Command;

@Command(name = "test-peer", hidden = true, description = "Run sites of a test pact.")
final class TestPeerCommand extends PeerCommand {
  @Override
  protected PeerHooks hooks(List<Path> files) throws IOException {
    return new TestHooks(files);
  }
}
