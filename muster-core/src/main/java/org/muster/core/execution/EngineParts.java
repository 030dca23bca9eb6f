package org.muster.core.execution;

/** A site's engine, as three parts that can each be wrapped without the others. */
public record EngineParts(Engine engine, BatchCodec codec, EngineLoad load) {
  public static <E extends Engine & BatchCodec & EngineLoad> EngineParts of(E whole) {
    return new EngineParts(whole, whole, whole);
  }
}
