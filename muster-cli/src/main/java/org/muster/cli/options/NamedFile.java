package org.muster.cli.options;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * The value of {@code --table}. An option that is a map would silently keep only a name's last
 * file.
 */
public record NamedFile(String name, Path path) {
  /** Reads {@code name=file}. */
  public static final class Converter implements ITypeConverter<NamedFile> {
    @Override
    public NamedFile convert(String text) {
      int sign = text.indexOf('=');
      if (sign < 0) {
        throw new TypeConversionException("'" + text + "' is not of the form name=file");
      }
      return new NamedFile(text.substring(0, sign), Path.of(text.substring(sign + 1)));
    }
  }

  public static Map<String, Path> byName(List<NamedFile> files) throws IOException {
    Map<String, Path> paths = new LinkedHashMap<>();
    for (NamedFile file : files) {
      if (paths.put(file.name, file.path) != null) {
        throw new IOException(
            "The table "
                + file.name
                + " is given twice. Join its files, or give each a name of its own.");
      }
    }
    return paths;
  }
}
