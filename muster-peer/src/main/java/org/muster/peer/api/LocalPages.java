package org.muster.peer.api;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.engine.rows.JsonPages;
import org.muster.peer.http.HttpException;

/** Gives out the pages of local answers, and keeps those that have several for a while. */
final class LocalPages {
  private static final Duration KEPT = Duration.ofMinutes(10);
  private static final Pattern NAME = Pattern.compile("(.+)\\.(\\d{1,6})");

  private final Executor threads;

  /** By their handles, which are random. The weights are in kilobytes. */
  private final Cache<String, LocalAnswer> kept =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterAccess(KEPT)
          .maximumWeight(JsonPages.MOST_BYTES >> 10)
          .<String, LocalAnswer>weigher((_, answer) -> (int) (answer.bytes() >> 10))
          .build();

  /** The threads are for waiting on the disk. */
  LocalPages(Executor threads) {
    this.threads = threads;
  }

  CompletableFuture<ByteString> first(LocalAnswer answer) {
    String handle = UUID.randomUUID().toString();
    if (answer.pageCount() == 1) {
      return CompletableFuture.completedFuture(text(handle, answer, 0));
    }
    kept.put(handle, answer);
    return read(handle, answer, 0);
  }

  void serve(Routes.Call call) throws HttpException {
    Matcher name = NAME.matcher(call.parameter());
    LocalAnswer answer = name.matches() ? kept.getIfPresent(name.group(1)) : null;
    if (answer == null || Integer.parseInt(name.group(2)) >= answer.pageCount()) {
      throw new HttpException(
          404,
          "not_found",
          "There is no such page. Pages go ten minutes after their last use, or when newer ones need their room. Ask again.");
    }
    Replies.whenDone(
        call.exchange(),
        read(name.group(1), answer, Integer.parseInt(name.group(2))),
        call.exchange()::replyJson);
  }

  private CompletableFuture<ByteString> read(String handle, LocalAnswer answer, int page) {
    // The cache drops nothing unless it is used.
    CompletableFuture.delayedExecutor(KEPT.toSeconds() + 1, TimeUnit.SECONDS)
        .execute(kept::cleanUp);
    return CompletableFuture.supplyAsync(() -> text(handle, answer, page), threads);
  }

  private static ByteString text(String handle, LocalAnswer answer, int page) {
    String head =
        page + 1 < answer.pageCount()
            ? "{\"next_page\":\"" + handle + "." + (page + 1) + "\","
            : "{";
    return ByteString.copyFromUtf8(head).concat(answer.read(page).substring(1));
  }
}
