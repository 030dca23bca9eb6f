package org.muster.store.batches;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.store.errors.BadRowException;

/**
 * An idempotency key: a request whose key has been seen is not carried out again.
 *
 * @param request a digest of what was asked, if the key must never come with anything else
 */
public record RequestKey(String text, UUID keyHash, @Nullable Supplier<HashCode> request) {
  /** A client chooses how long its keys are; their hashes are small, and quick to scan. */
  public RequestKey(String text, @Nullable Supplier<HashCode> request) {
    this(text, shorten(Hashing.sha256().hashString(text, UTF_8)), request);
  }

  public @Nullable UUID requestHash() {
    return request == null ? null : shorten(request.get());
  }

  /**
   * The key of a request that sends this body to that table. The body is not read until the store
   * needs its digest, so the caller does not block.
   */
  public static RequestKey of(String text, Table table, ByteSource body) {
    ByteSource request =
        ByteSource.concat(ByteSource.wrap(Ints.toByteArray(table.getNumber())), body);
    return new RequestKey(
        text,
        Suppliers.memoize(
            () -> {
              try {
                return request.hash(Hashing.sha256());
              } catch (IOException e) {
                throw new BadRowException(1, "the body cannot be read: " + e.getMessage());
              }
            }));
  }

  /** One that no request will repeat. */
  public static RequestKey unique() {
    String text = UUID.randomUUID().toString();
    return new RequestKey(text, () -> Hashing.sha256().hashString(text, UTF_8));
  }

  private static UUID shorten(HashCode hash) {
    ByteBuffer bytes = ByteBuffer.wrap(hash.asBytes());
    return new UUID(bytes.getLong(), bytes.getLong());
  }
}
