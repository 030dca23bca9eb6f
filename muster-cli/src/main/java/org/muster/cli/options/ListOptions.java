package org.muster.cli.options;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.client.display.TextTable;
import org.muster.client.lists.IndicatorFile;
import org.muster.client.lists.ListTable;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.sql.lists.AttachedList;
import picocli.CommandLine.Option;

/** The analyst's own lists, as files. */
public final class ListOptions {
  @Option(
      names = "--table",
      paramLabel = "<name>=<file>",
      converter = NamedFile.Converter.class,
      description =
          "A file of indicators, plain or CSV, that the SQL reads as a table. Every member can see it.")
  private List<NamedFile> files = new ArrayList<>();

  /** Reads one file, and says what it holds and what was left out. */
  public static ListTable read(String name, Path path, PrintWriter notes) throws IOException {
    IndicatorFile file = IndicatorFile.read(path);
    notes.println(name + " has " + file.summary() + ". Every member that is asked can see them.");
    file.notes().forEach(note -> notes.println("  " + TextTable.harmless(note)));
    notes.flush();
    return file.table();
  }

  /** The list as an answer that read it would name it. */
  public static UsedList identify(String name, ListTable table) {
    List<AttachedList.Column> columns =
        table.columns().stream()
            .map(column -> new AttachedList.Column(column.name(), column.type()))
            .toList();
    return UsedList.of(AttachedList.of(name, columns, table.rows()).reference());
  }

  public Map<String, ListTable> read(PrintWriter notes) throws IOException {
    Map<String, ListTable> tables = new LinkedHashMap<>();
    for (Map.Entry<String, Path> file : NamedFile.byName(files).entrySet()) {
      tables.put(file.getKey(), read(file.getKey(), file.getValue(), notes));
    }
    return tables;
  }
}
