package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.export.Export;
import org.muster.core.schema.IpNetwork;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;

/** The HTTP calls that give an answer as a file for another tool. */
public final class ExportCalls {
  /**
   * A reply waits in memory until its client has read it. A STIX bundle takes 650 bytes for each
   * indicator, so this has room for 25,000.
   */
  private static final int MOST_BYTES = 16 << 20;

  private static final class TooLarge extends IOException {}

  /** Collects a file, and throws as soon as it is too large. */
  private static final class BoundedFile extends OutputStream {
    final ByteString.Output bytes = ByteString.newOutput();

    @Override
    public void write(int one) throws TooLarge {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] more, int offset, int length) throws TooLarge {
      checkSize((long) bytes.size() + length);
      bytes.write(more, offset, length);
    }
  }

  private interface Source {
    CompletableFuture<File> export(Function<ByteString, File> writer) throws HttpException;
  }

  private record File(String name, ByteString content) {}

  private final List<IpNetwork> ownNetworks;

  public ExportCalls(List<IpNetwork> ownNetworks) {
    this.ownNetworks = ownNetworks;
  }

  public void addTo(Routes routes, Questions questions, Executor threads) {
    // `muster export` writes its files itself, and must leave these out too.
    routes.add(
        "GET /v1/networks",
        Right.ASK,
        call ->
            call.exchange()
                .reply(
                    Replies.JSON
                        .createObjectNode()
                        .putPOJO("networks", Lists.transform(ownNetworks, IpNetwork::toString))));
    routes.add(
        "GET /v1/exports/{id}",
        Right.ASK,
        call -> export(call, writer -> QueryCalls.answerNamedBy(call, questions, threads, writer)));
    // A local answer is stored nowhere, so its client sends it back.
    routes.add(
        "POST /v1/exports",
        Right.LOCAL,
        MOST_BYTES,
        call ->
            export(
                call,
                writer ->
                    CompletableFuture.completedFuture(call)
                        .thenApplyAsync(writer.compose(ExportCalls::bodyOf), threads)));
  }

  private static ByteString bodyOf(Call call) {
    try {
      return ByteString.readFrom(call.exchange().body());
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private void export(Call call, Source source) throws HttpException {
    Exchange exchange = call.exchange();
    Export format =
        Enums.getIfPresent(
                Export.class, exchange.parameter("format").orElse("").toUpperCase(Locale.ROOT))
            .toJavaUtil()
            .orElseThrow(() -> HttpException.badRequest("Add ?format=blocklist, stix or csv."));
    String column = exchange.parameter("column").orElse(null);
    Replies.whenDone(
        exchange,
        source.export(json -> fileOf(json, format, column)),
        file -> exchange.replyWithFile(file.name, format.mediaType(), file.content));
  }

  private File fileOf(ByteString json, Export format, @Nullable String column) {
    try {
      return write(json, format, column);
    } catch (HttpException error) {
      throw new CompletionException(error);
    }
  }

  private File write(ByteString json, Export format, @Nullable String column) throws HttpException {
    try {
      checkSize(json.size());
      long bytes = ReadingRoom.bytesOfTree(json);
      if (!ReadingRoom.couldHold(bytes)) {
        throw tooLarge("This peer has too little memory to export so many values.");
      }
      return ReadingRoom.read(
          bytes,
          () -> {
            Answer answer = Answer.parse(json.toStringUtf8());
            BoundedFile file = new BoundedFile();
            format.write(
                answer,
                column,
                ownNetworks,
                new BufferedWriter(new OutputStreamWriter(file, UTF_8)));
            return new File(format.fileName(answer), file.bytes.toByteString());
          });
    } catch (TooLarge _) {
      throw tooLarge("A peer exports %d MB at most.".formatted(MOST_BYTES >> 20));
    } catch (IOException malformed) {
      throw HttpException.badRequest("The body must be an answer, as the peer gave it.");
    } catch (IllegalArgumentException unfit) {
      throw HttpException.badRequest(String.valueOf(unfit.getMessage()));
    }
  }

  private static HttpException tooLarge(String why) {
    return new HttpException(413, "too_large", why + " `muster export` has no such limit.");
  }

  private static void checkSize(long bytes) throws TooLarge {
    if (bytes > MOST_BYTES) {
      throw new TooLarge();
    }
  }
}
