package org.muster.lab.simulation.scenarios;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A call that a {@link Mutant} has rewritten. It does what it did before, unless the present thread
 * has a replacement for it. So all bugs share one copy of the classes, which is compiled once.
 */
public final class InterceptedCall {
  /** What is done in place of a call. The result of a void method is ignored. */
  interface Replacement {
    @Nullable Object apply(InterceptedCall call);
  }

  private static final ScopedValue<Map<String, Replacement>> REPLACEMENTS =
      ScopedValue.newInstance();

  private final MethodHandle original;

  /** The receiver unless the method is static, its arguments, and the calling object. */
  private final Object[] operands;

  private final int firstArgument;

  private InterceptedCall(MethodHandle original, int firstArgument, Object[] operands) {
    this.original = original;
    this.firstArgument = firstArgument;
    this.operands = operands;
  }

  /** Runs some work with these replacements, whose keys are the texts of {@link Mutant.Calls}. */
  static <T> T replacing(Map<String, Replacement> replacements, Supplier<T> work) {
    return ScopedValue.where(REPLACEMENTS, replacements).call(work::get);
  }

  /** The bootstrap method of each rewritten call. */
  public static CallSite link(
      MethodHandles.Lookup caller, String name, MethodType type, MethodHandle original, String key)
      throws ReflectiveOperationException {
    int firstArgument =
        original.type().parameterCount()
            - caller.revealDirect(original).getMethodType().parameterCount();
    MethodHandle spreading =
        MethodHandles.dropArguments(
                original.asFixedArity(), type.parameterCount() - 1, Object.class)
            .asSpreader(Object[].class, type.parameterCount())
            .asType(MethodType.methodType(Object.class, Object[].class));
    MethodHandle dispatch =
        MethodHandles.lookup()
            .findStatic(
                InterceptedCall.class,
                "dispatch",
                MethodType.methodType(
                    Object.class, String.class, MethodHandle.class, int.class, Object[].class));
    return new ConstantCallSite(
        MethodHandles.insertArguments(dispatch, 0, key, spreading, firstArgument)
            .asCollector(Object[].class, type.parameterCount())
            .asType(type));
  }

  @SuppressWarnings("UnusedMethod") // It is called through the handle that link makes.
  private static @Nullable Object dispatch(
      String key, MethodHandle original, int firstArgument, Object[] operands) {
    var call = new InterceptedCall(original, firstArgument, operands);
    Replacement replacement = REPLACEMENTS.get().get(key);
    return replacement == null ? call.proceed() : replacement.apply(call);
  }

  /** Makes the original call. */
  @Nullable Object proceed() {
    try {
      return (Object) original.invokeExact(operands);
    } catch (Throwable thrown) {
      Throwables.throwIfUnchecked(thrown);
      throw new AssertionError("An intercepted call threw a checked exception", thrown);
    }
  }

  /** Makes the original call, and returns its result. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <T> T result() {
    return (T) requireNonNull(proceed());
  }

  /** The argument at this place. The last one is at -1. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <T> T argument(int place) {
    return (T) operands[indexOf(place)];
  }

  /** The same call, with another argument at this place. */
  InterceptedCall with(int place, Object argument) {
    Object[] changed = Arrays.copyOf(operands, operands.length);
    changed[indexOf(place)] = argument;
    return new InterceptedCall(original, firstArgument, changed);
  }

  /** The object that makes the call. */
  Object caller() {
    return requireNonNull(operands[operands.length - 1], "The call is in static code");
  }

  /** Calls a method of the calling object that takes no arguments, even a private one. */
  @Nullable Object askCaller(String name) {
    try {
      Method method = caller().getClass().getDeclaredMethod(name);
      method.setAccessible(true);
      return method.invoke(caller());
    } catch (ReflectiveOperationException renamed) {
      throw new LinkageError("If that method has changed, plant the bug anew", renamed);
    }
  }

  private int indexOf(int place) {
    return place < 0 ? operands.length - 1 + place : firstArgument + place;
  }
}
