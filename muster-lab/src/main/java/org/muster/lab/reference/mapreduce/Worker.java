package org.muster.lab.reference.mapreduce;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** One machine's part in running recipes. */
public interface Worker {
  /** A file of rows, by the number of the worker that holds it and its name there. */
  record Part(int worker, String file) {}

  /**
   * One step of a recipe, as one worker runs it.
   *
   * @param job differs from one answer to the next. A worker keeps only the latest job's files
   * @param snapshots the sequence of each site, by its number, whose logs the step reads
   * @param inputs the files that make up each earlier step that the SQL names
   * @param partitions into how many parts the rows are split, by the hash of their first column
   */
  record Task(
      long job,
      String name,
      String sql,
      Map<Integer, Long> snapshots,
      Map<String, List<Part>> inputs,
      int partitions) {}

  /**
   * What a task wrote.
   *
   * @param columns a file with no rows, which stands in for a partition that has none
   */
  record Output(String columns, Map<Integer, List<String>> filesByPartition) {}

  /** Regenerates the logs of these sites, by their numbers, up to these sequences. */
  void load(Map<Integer, Long> snapshots) throws IOException;

  /** The snapshots must have been loaded. */
  Output run(Task task) throws IOException;

  InputStream read(String file) throws IOException;
}
