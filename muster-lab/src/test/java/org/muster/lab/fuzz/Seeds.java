package org.muster.lab.fuzz;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes a fuzzer's sound inputs into the folder that Jazzer starts from. See scripts/fuzz. */
public final class Seeds {
  private Seeds() {}

  public static void main(String[] arguments) throws Exception {
    List<?> seeds = (List<?>) Class.forName(arguments[0]).getMethod("seeds").invoke(null);
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(Path.of(arguments[1], "seed-" + index), (byte[]) seeds.get(index));
    }
  }
}
