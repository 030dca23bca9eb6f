package org.muster.peer.saved;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.muster.core.runtime.Disk;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.slf4j.LoggerFactory;

/** Named records of one type, each in a JSON file that is replaced atomically. Methods block. */
public final class Records<T> {
  /** Numbers keep all their digits, and the fields of a later release are ignored. */
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final Disk disk;
  private final Class<T> type;

  public Records(Disk disk, Class<T> type) {
    this.disk = disk;
    this.type = type;
  }

  /** Reads a request's body, which must be an object with no other fields than these. */
  public static JsonNode readRequest(Exchange exchange, String... fields)
      throws HttpException, IOException {
    try {
      JsonNode body = JSON.readTree(exchange.body());
      if (!body.isObject()
          || !body.propertyStream().allMatch(field -> List.of(fields).contains(field.getKey()))) {
        throw HttpException.badRequest(
            "The body must be a JSON object with no other fields than %s."
                .formatted(String.join(", ", fields)));
      }
      return body;
    } catch (JacksonException malformed) {
      throw HttpException.badRequest("The body is not JSON: " + malformed.getOriginalMessage());
    }
  }

  /** Reads every record. A damaged file is logged and left alone, so the peer still starts. */
  public void forEach(Consumer<T> action) throws IOException {
    for (String file : disk.names()) {
      try {
        action.accept(readFile(file));
      } catch (IOException damaged) {
        LoggerFactory.getLogger(type).warn("Cannot read {}: {}", file, damaged.getMessage());
      }
    }
  }

  T read(String name) throws IOException {
    return readFile(fileOf(name));
  }

  /** Returns once the record is on disk. */
  public void write(String name, T record) throws IOException {
    disk.write(fileOf(name), ByteString.copyFrom(JSON.writeValueAsBytes(record)));
  }

  public void delete(String name) throws IOException {
    disk.delete(fileOf(name));
  }

  long size(String name) {
    return disk.size(fileOf(name));
  }

  private T readFile(String file) throws IOException {
    ByteString content = disk.read(file).orElseThrow(() -> new IOException(file + " has gone."));
    return JSON.readValue(content.newInput(), type);
  }

  /** A name may hold characters that a file's name cannot. */
  private static String fileOf(String name) {
    return Hashing.sha256().hashString(name, UTF_8).toString().substring(0, 32) + ".json";
  }
}
