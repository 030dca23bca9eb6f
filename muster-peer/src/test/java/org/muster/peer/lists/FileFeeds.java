package org.muster.peer.lists;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import org.muster.peer.http.HttpException;

/** Lets the tests of other packages change named lists. */
public final class FileFeeds {
  private FileFeeds() {}

  public static void put(NamedLists lists, Path folder, String name, Collection<String> lines)
      throws HttpException, IOException {
    Path file = Files.write(folder.resolve("feed"), lines);
    lists.put(new ListSource(name, file.toUri(), 30L * 24 * 3_600_000, null));
  }
}
