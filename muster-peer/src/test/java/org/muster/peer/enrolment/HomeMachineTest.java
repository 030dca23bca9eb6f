package org.muster.peer.enrolment;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomeMachineTest {
  private static final String STATE = "state/machine";
  private static final String BESIDE_KEY = "site.key.machine";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {STATE, BESIDE_KEY})
  void aCopyStartsOnlyAfterAMove(String copied) throws IOException {
    Machine original = new Machine("original");
    Machine copy = new Machine("copy");
    assertThat(original.starts()).isTrue();
    copy.take(copied, original);

    assertThatExceptionOfType(HomeMachine.CopyException.class)
        .isThrownBy(copy.home::check)
        .withMessageContaining("muster site move");
    copy.home.moveHere();
    assertThat(copy.starts()).isTrue();

    copy.take(STATE, original);
    assertThat(copy.starts()).as("with a backup from before the move").isTrue();
  }

  @Test
  void aMachineThatIsNamedOnlyAmongTheMarksStopsACopy() throws IOException {
    Machine original = new Machine("original");
    Machine copy = new Machine("copy");
    assertThat(original.starts()).isTrue();
    Path marks = Files.createDirectory(copy.root.resolve("site.key.marks"));
    Files.copy(original.root.resolve(BESIDE_KEY), marks.resolve("machine"));

    assertThat(copy.starts()).isFalse();
    copy.home.moveHere();
    assertThat(copy.starts()).isTrue();
  }

  /** Peers that hold different moves are told apart by any member, even while one is down. */
  @Test
  void noOrderOfCopiesMovesAndStartsLetsTwoMachinesRunUnderOneMove() throws IOException {
    List<Machine> both = List.of(new Machine("a"), new Machine("b"));
    assertThat(both.getFirst().starts()).isTrue();
    both.getLast().copyOf(both.getFirst());
    Random random = new Random(1);
    for (int step = 1; step < 300; step++) {
      int side = random.nextInt(2);
      Machine own = both.get(side);
      Machine twin = both.get(1 - side);
      if (random.nextBoolean()) {
        own.copyOf(twin);
      } else {
        own.move = step;
        own.home.moveHere();
        assertThat(own.starts()).isTrue();
      }
      if (own.move == twin.move) {
        assertThat(own.starts()).as("step %d", step).isNotEqualTo(twin.starts());
      }
    }
  }

  private final class Machine {
    final Path root;
    final HomeMachine home;
    int move;

    Machine(String name) throws IOException {
      root = folder.resolve(name);
      Path state = Files.createDirectories(root.resolve("state"));
      Path id = Files.writeString(root.resolve("machine-id"), name);
      home = new HomeMachine("site", root.resolve("site.key"), state, id);
    }

    void take(String file, Machine from) throws IOException {
      Files.copy(from.root.resolve(file), root.resolve(file), REPLACE_EXISTING);
    }

    void copyOf(Machine twin) throws IOException {
      take(STATE, twin);
      take(BESIDE_KEY, twin);
      move = twin.move;
    }

    boolean starts() throws IOException {
      try {
        home.check();
      } catch (HomeMachine.CopyException copy) {
        return false;
      }
      home.record();
      return true;
    }
  }
}
