package org.muster.client.export;

import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.core.schema.IpNetwork;

/** The kinds of file that an answer can be exported as. */
public enum Export {
  /** One address or network a line, under comments that name the answer and its coverage. */
  BLOCKLIST(".txt", "text/plain; charset=utf-8"),
  /** A STIX 2.1 bundle, with one indicator for each address or network. */
  STIX(".stix.json", "application/stix+json;version=2.1"),
  /** All rows, as CSV that is safe to open in a spreadsheet. */
  CSV(".csv", "text/csv; charset=utf-8");

  private final String extension;
  private final String mediaType;

  Export(String extension, String mediaType) {
    this.extension = extension;
    this.mediaType = mediaType;
  }

  public String mediaType() {
    return mediaType;
  }

  public String fileName(Answer answer) {
    return "muster-" + answer.name() + extension;
  }

  /**
   * Writes the file, and leaves the writer open.
   *
   * @param column the column whose addresses go into a blocklist or a bundle. It may be null if the
   *     answer has just one column of addresses or networks
   * @param ownNetworks the exporting site's, which a blocklist or a bundle never touches
   * @throws IllegalArgumentException before anything is written, if that column will not do
   */
  public void write(Answer answer, @Nullable String column, List<IpNetwork> ownNetworks, Writer out)
      throws IOException {
    if (answer.totalRows() > answer.rows().size()) {
      throw new IllegalArgumentException(
          "This is one page of several. `muster query --local --format csv` writes them all.");
    }
    switch (this) {
      case BLOCKLIST -> writeBlocklist(Indicators.of(answer, column, ownNetworks), out);
      case STIX -> new StixBundle(Indicators.of(answer, column, ownNetworks)).write(out);
      case CSV -> SpreadsheetCsv.write(answer, out);
    }
    out.flush();
  }

  private static void writeBlocklist(Indicators indicators, Writer out) throws IOException {
    for (String sentence : indicators.provenance()) {
      out.append("# ").append(sentence).append('\n');
    }
    for (var network : indicators.networks()) {
      out.append(Indicators.text(network)).append('\n');
    }
  }
}
