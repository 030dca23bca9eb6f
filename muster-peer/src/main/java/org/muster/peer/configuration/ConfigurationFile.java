package org.muster.peer.configuration;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MutableCoercionConfig;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.base.CaseFormat;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.core.files.TextInput;
import org.muster.core.schema.IpNetwork;
import org.muster.peer.conversion.FormerSettings;

/** Reads and writes configuration files. A relative path in one counts from the file's folder. */
public final class ConfigurationFile {
  private static final String FOLDER = "folder";
  private static final ObjectMapper TOML =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .withCoercionConfig(LogicalType.Boolean, ConfigurationFile::refuseEmptyText)
          .withCoercionConfig(LogicalType.Integer, ConfigurationFile::refuseEmptyText)
          .withCoercionConfig(LogicalType.Float, ConfigurationFile::refuseEmptyText)
          .addModule(
              new SimpleModule()
                  .addDeserializer(Path.class, new PathReader())
                  .addDeserializer(IpNetwork.class, new NetworkReader())
                  .addDeserializer(HostAndPort.class, new AddressReader()))
          .build();

  private ConfigurationFile() {}

  /** The file itself, or every {@code *.toml} in a folder. */
  public static List<Path> within(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.filter(file -> file.toString().endsWith(".toml")).sorted().toList();
    }
  }

  public static SiteConfiguration read(Path file) throws IOException {
    return parse(TextInput.read(file), file);
  }

  /**
   * Parses the copy in a backup, which any release may have made, as if it were the content of that
   * file. A peer reads the restored file strictly, and names what must be changed.
   */
  public static SiteConfiguration parseArchived(String text, Path file) throws IOException {
    JsonNode settings = TOML.readTree(text);
    FormerSettings.removeFrom(settings);
    return parse(TOML.writeValueAsString(settings), file);
  }

  private static SiteConfiguration parse(String text, Path file) throws IOException {
    try {
      SiteConfiguration configuration =
          TOML.readerFor(SiteConfiguration.class)
              .withAttribute(FOLDER, file.toAbsolutePath().getParent())
              .readValue(text);
      checkUnderstood(configuration, TOML.readTree(text), file + ": ");
      checkComplete(configuration, file + ": set ");
      return configuration;
    } catch (JacksonException mistake) {
      throw new IOException(file + ": " + describe(mistake) + ".", mistake);
    }
  }

  /** Otherwise {@code days = ""} would silently mean the default. */
  private static void refuseEmptyText(MutableCoercionConfig coercion) {
    coercion.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail);
  }

  private static String describe(JacksonException mistake) {
    if (!(mistake instanceof JsonMappingException misfit)) {
      return "line " + mistake.getLocation().getLineNr() + ": " + mistake.getOriginalMessage();
    }
    String setting =
        misfit.getPath().stream()
            .map(JsonMappingException.Reference::getFieldName)
            .filter(Objects::nonNull)
            .collect(joining("."));
    if (setting.equals("policy.own_networks") || setting.equals("policy.own_subnets")) {
      return setting
          + " has been replaced by masking. List those networks in the top-level setting networks,"
          + " set policy.mask = true, and remove own_networks and own_subnets";
    }
    if (misfit instanceof UnrecognizedPropertyException unknown) {
      return "there is no setting " + setting + "; these exist: " + unknown.getKnownPropertyIds();
    }
    return Throwables.getRootCause(misfit) instanceof IllegalArgumentException reason
        ? setting + ": " + reason.getMessage()
        : setting + " has a value of the wrong kind";
  }

  /**
   * The parser reads some texts, such as {@code days = "null"}, as no value at all, which would
   * silently mean the default.
   */
  private static void checkUnderstood(Record section, JsonNode written, String place)
      throws IOException {
    for (RecordComponent setting : section.getClass().getRecordComponents()) {
      Object value = valueOf(setting, section);
      String name = nameOf(setting);
      if (value instanceof Record inner) {
        checkUnderstood(inner, written.path(name), place + name + ".");
      } else if (isRepeatedSection(setting) && value instanceof List<?> sections) {
        for (int index = 0; index < sections.size(); index++) {
          if (!(sections.get(index) instanceof Record inner)) {
            throw wrongKind(place + name);
          }
          checkUnderstood(inner, written.path(name).path(index), place + name + ".");
        }
      } else if (value == null
          ? written.has(name)
          : value instanceof Map<?, ?> map && map.containsValue(null)) {
        throw wrongKind(place + name);
      }
    }
  }

  private static IOException wrongKind(String setting) {
    return new IOException(setting + " has a value of the wrong kind.");
  }

  private static void checkComplete(Record section, String complaint) throws IOException {
    for (RecordComponent setting : section.getClass().getRecordComponents()) {
      Object value = valueOf(setting, section);
      if (value instanceof Record inner) {
        checkComplete(inner, complaint + nameOf(setting) + ".");
      } else if (value == null && !setting.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        throw new IOException(complaint + nameOf(setting) + ". " + commentOf(setting));
      }
    }
  }

  /**
   * Writes a configuration, with a comment above each setting. A setting that is not set is written
   * too, commented out.
   */
  public static void write(Path file, SiteConfiguration configuration) throws IOException {
    StringBuilder text = new StringBuilder();
    text.append("# One site of a Muster pact. Run it with `muster peer THIS_FILE`.\n");
    append(text, configuration, "");
    DurableFiles.overwrite(file, text.toString());
  }

  /**
   * Writes one section by hand, because the TOML library cannot write the comments that an operator
   * needs.
   */
  private static void append(StringBuilder text, Record section, String parents) {
    for (RecordComponent setting : section.getClass().getRecordComponents()) {
      Object value = valueOf(setting, section);
      if (value instanceof Record inner) {
        text.append("\n# %s\n[%s]\n".formatted(commentOf(setting), nameOf(setting)));
        append(text, inner, nameOf(setting) + ".");
      } else if (isRepeatedSection(setting)) {
        String heading = "[[" + parents + nameOf(setting) + "]]\n";
        text.append("\n# %s\n# %s".formatted(commentOf(setting), heading));
        for (Object element : value == null ? List.of() : (List<?>) value) {
          append(text.append(heading), (Record) element, nameOf(setting) + ".");
        }
      } else if (!setting.getType().isRecord()) {
        text.append("# ").append(commentOf(setting)).append('\n');
        text.append(
            value == null
                ? "# " + nameOf(setting) + " =\n"
                : nameOf(setting) + " = " + literal(value) + "\n");
      }
    }
  }

  private static boolean isRepeatedSection(RecordComponent setting) {
    return setting.getGenericType() instanceof ParameterizedType list
        && list.getActualTypeArguments()[0] instanceof Class<?> element
        && element.isRecord()
        && element != IpNetwork.class;
  }

  private static String literal(Object value) {
    return switch (value) {
      case Number _, Boolean _ -> value.toString();
      case List<?> list ->
          list.stream().map(ConfigurationFile::literal).collect(joining(", ", "[", "]"));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> literal(entry.getKey()) + " = " + literal(entry.getValue()))
              .collect(joining(", ", "{ ", " }"));
      default -> TextNode.valueOf(value.toString()).toString();
    };
  }

  private static String nameOf(RecordComponent setting) {
    return CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, setting.getName());
  }

  private static String commentOf(RecordComponent setting) {
    return setting.getAnnotation(Comment.class).value();
  }

  private static @Nullable Object valueOf(RecordComponent setting, Record section) {
    try {
      return setting.getAccessor().invoke(section);
    } catch (ReflectiveOperationException impossible) {
      throw new LinkageError("A public record's accessor failed", impossible);
    }
  }

  private static final class PathReader extends JsonDeserializer<Path> {
    @Override
    public Path deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return ((Path) context.getAttribute(FOLDER)).resolve(parser.getText()).normalize();
    }
  }

  private static final class NetworkReader extends JsonDeserializer<IpNetwork> {
    @Override
    public IpNetwork deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return IpNetwork.parse(parser.getText());
    }
  }

  private static final class AddressReader extends JsonDeserializer<HostAndPort> {
    @Override
    public HostAndPort deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      HostAndPort address = HostAndPort.fromString(parser.getText());
      if (!address.hasPort()) {
        throw new IllegalArgumentException("give a host and a port, as in 127.0.0.1:8400");
      }
      return address;
    }
  }
}
