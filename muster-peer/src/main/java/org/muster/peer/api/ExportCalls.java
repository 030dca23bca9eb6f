package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.protobuf.ByteString;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.util.Locale;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.export.Export;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;

/** The HTTP call that gives a stored answer as a file for another tool. */
public final class ExportCalls {
  private ExportCalls() {}

  public static void addTo(Routes routes, Questions questions, Executor threads) {
    routes.add("GET /v1/exports/{id}", Right.ASK, call -> export(call, questions, threads));
  }

  private static void export(Call call, Questions questions, Executor threads)
      throws HttpException {
    Exchange exchange = call.exchange();
    Export format =
        Enums.getIfPresent(
                Export.class, exchange.parameter("format").orElse("").toUpperCase(Locale.ROOT))
            .toJavaUtil()
            .orElseThrow(() -> HttpException.badRequest("Add ?format=blocklist, stix or csv."));
    String column = exchange.parameter("column").orElse(null);
    Replies.whenDone(
        exchange,
        QueryCalls.answerNamedBy(call, questions),
        json -> threads.execute(() -> reply(exchange, json, format, column)));
  }

  private static void reply(
      Exchange exchange, ByteString json, Export format, @Nullable String column) {
    try {
      Answer answer = Answer.parse(json.toStringUtf8());
      ByteString.Output file = ByteString.newOutput();
      format.write(answer, column, new BufferedWriter(new OutputStreamWriter(file, UTF_8)));
      exchange.replyWithFile(format.fileName(answer), format.mediaType(), file.toByteString());
    } catch (IllegalArgumentException unfit) {
      exchange.reply(HttpException.badRequest(String.valueOf(unfit.getMessage())));
    } catch (IOException | RuntimeException bug) {
      exchange.fail(bug);
    }
  }
}
