package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.GroupCommit;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file that is rewritten whole. Saves that are asked for during a write share the next. */
public final class SavedFile {
  private static final Logger LOG = LoggerFactory.getLogger(SavedFile.class);

  private final Loop loop;
  private final Disk disk;
  private final String name;
  private final GroupCommit<Consumer<Boolean>> writes = new GroupCommit<>(this::writeFor);
  private Supplier<ByteString> content = ByteString::empty;

  private boolean failing;

  public SavedFile(Loop loop, Disk disk, String name) {
    this.loop = loop;
    this.disk = disk;
    this.name = name;
  }

  /** Reads the file, and blocks. A damaged file counts as lost. */
  public <T> Optional<T> load(Parser<T> parser) throws IOException {
    Optional<ByteString> bytes = disk.load(name);
    try {
      return bytes.isEmpty() ? Optional.empty() : Optional.of(parser.parseFrom(bytes.get()));
    } catch (InvalidProtocolBufferException damaged) {
      LOG.warn("The file '{}' is damaged, and will be written anew", name);
      return Optional.empty();
    }
  }

  /** Saves the content. {@code saved} is told whether it, or a later version of it, is on disk. */
  public void save(Supplier<ByteString> content, Consumer<Boolean> saved) {
    this.content = content;
    writes.join(saved);
  }

  private void writeFor(List<Consumer<Boolean>> served, Runnable finished) {
    disk.save(
        loop,
        name,
        content.get(),
        problem -> {
          if (problem.isPresent() && !failing) {
            LOG.warn("Cannot write the file '{}': {}", name, problem.get().toString());
          }
          failing = problem.isPresent();

          served.forEach(saved -> saved.accept(problem.isEmpty()));
          finished.run();
        });
  }
}
