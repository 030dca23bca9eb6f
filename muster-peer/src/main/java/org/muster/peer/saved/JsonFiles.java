package org.muster.peer.saved;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.TreeSet;
import org.muster.core.runtime.Disk;
import org.muster.peer.api.QuestionReader;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.slf4j.LoggerFactory;

/** Named records of one type, each in a JSON file that is replaced atomically. Methods block. */
public final class JsonFiles<T> {
  /** Numbers keep all their digits, and the fields of a later release are ignored. */
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** Takes a record, and throws if it finds that damaged. */
  public interface Reader<T> {
    void accept(T record) throws IOException;
  }

  private final Disk disk;
  private final Class<T> type;

  public JsonFiles(Disk disk, Class<T> type) {
    this.disk = disk;
    this.type = type;
  }

  /** Reads a request's body as a record, all of whose fields may be left out. */
  public static <R extends Record> R readRequest(Exchange exchange, Class<R> type)
      throws HttpException, IOException {
    return exchange.readJson(body -> readRecord(body, type));
  }

  private static <R extends Record> R readRecord(InputStream body, Class<R> type)
      throws HttpException, IOException {
    try {
      R request =
          JSON.readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(body);
      if (request == null) {
        throw HttpException.badRequest("The body must be a JSON object.");
      }
      return request;
    } catch (QuestionBodyReader.TooLarge _) {
      throw QuestionReader.tooLarge();
    } catch (UnrecognizedPropertyException unknown) {
      throw HttpException.badRequest(
          "There is no field \"%s\". These exist: %s."
              .formatted(unknown.getPropertyName(), unknown.getKnownPropertyIds()));
    } catch (JsonMappingException misfit) {
      throw HttpException.badRequest(
          misfit.getPath().isEmpty()
              ? "The body must be a JSON object."
              : "The value of \"%s\" is malformed, or of the wrong kind."
                  .formatted(misfit.getPath().getFirst().getFieldName()));
    }
  }

  /**
   * Reads every record. A damaged file is logged and left alone, so the peer still starts.
   *
   * @return the {@linkplain #fileOf files} that are damaged
   */
  @CanIgnoreReturnValue
  public Set<String> forEach(Reader<T> action) throws IOException {
    Set<String> unread = new TreeSet<>();
    for (String file : disk.names()) {
      try {
        action.accept(readFile(file));
      } catch (IOException damaged) {
        LoggerFactory.getLogger(type).warn("Cannot read {}: {}", file, damaged.getMessage());
        unread.add(file);
      }
    }
    return unread;
  }

  public T read(String name) throws IOException {
    return readFile(fileOf(name));
  }

  ByteString text(String name) throws IOException {
    return contentOf(fileOf(name));
  }

  /** Returns once the record is on disk. */
  public void write(String name, T record) throws IOException {
    disk.write(fileOf(name), ByteString.copyFrom(JSON.writeValueAsBytes(record)));
  }

  public void delete(String name) throws IOException {
    disk.delete(fileOf(name));
  }

  public long size(String name) {
    return disk.size(fileOf(name));
  }

  private T readFile(String file) throws IOException {
    return JSON.readValue(contentOf(file).newInput(), type);
  }

  private ByteString contentOf(String file) throws IOException {
    return disk.read(file).orElseThrow(() -> new IOException(file + " has gone."));
  }

  /** A name may hold characters that a file's name cannot. */
  public static String fileOf(String name) {
    return Hashing.sha256().hashString(name, UTF_8).toString().substring(0, 32) + ".json";
  }
}
