package org.muster.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StaticCallsTest {
  private static final String SAMPLES = Samples.class.getName();

  /** Gives what lambdas and records compute, and last whether a lambda has a hidden class. */
  public static final class Samples extends Base implements Callable<List<Object>> {
    private final long secret;

    public Samples() {
      this(7);
    }

    private Samples(long secret) {
      this.secret = secret;
    }

    @Override
    @SuppressWarnings({"UnnecessaryLambda", "rawtypes", "unchecked"})
    public List<Object> call() {
      List<Object> seen = new ArrayList<>();
      long wide = seen.size() + 3L;
      double fraction = wide / 2.0;
      Consumer<Object> discardingAResult = seen::add;
      IntFunction<String> capturing = number -> secret + " " + wide + " " + fraction + " " + number;
      discardingAResult.accept(capturing.apply(5));
      seen.add(((Function<Integer, Samples>) Samples::new).apply(9).secret);
      seen.add(((LongSupplier) this::privately).getAsLong());
      seen.add(((Supplier<String>) super::name).get());
      seen.add(((Supplier<Object>) this::privately).get());
      seen.add(((ToLongFunction<String>) String::length).applyAsLong("four"));
      seen.add(((ToDoubleFunction<String>) Integer::valueOf).applyAsDouble("12"));
      seen.add(((ToLongFunction<List<Integer>>) List::getFirst).applyAsLong(List.of(6)));
      seen.add(((ToIntFunction<Character>) Math::abs).applyAsInt('a'));
      seen.add(((Predicate<List<Boolean>>) List::getFirst).test(List.of(true)));
      seen.add(((IntToDoubleFunction) Math::sqrt).applyAsDouble(16));
      seen.add(((IntFunction<List<Integer>>) List::of).apply(8));
      seen.add(((BiFunction<Long, Integer, Long>) Math::max).apply(1L, 2));
      seen.add(((IntFunction<String[]>) String[]::new).apply(3).length);
      seen.add(((Supplier<String> & Serializable) () -> "marked").get());
      seen.add(new Inner() {}.greeting(this).get());
      try {
        seen.add(((Function) (Function<String, String>) String::trim).apply(1));
      } catch (ClassCastException wrongType) {
        seen.add("cast");
      }
      seen.add(comparedRecords());
      seen.add(capturing.getClass().isHidden());
      return seen;
    }

    private static List<Object> comparedRecords() {
      List<Object> records =
          List.of(
              new Mixed(true, 'c', 1, 0.0, "text", List.of(1)),
              new Mixed(true, 'c', 1, 0.0, "text", new ArrayList<>(List.of(1))),
              new Mixed(false, 'c', 1, 0.0, "text", List.of(1)),
              new Mixed(true, 'd', 1, 0.0, "text", List.of(1)),
              new Mixed(true, 'c', 1L << 32, 0.0, "text", List.of(1)),
              new Mixed(true, 'c', 1, -0.0, "text", List.of(1)),
              new Mixed(true, 'c', 1, Double.NaN, "text", List.of(1)),
              new Mixed(true, 'c', 1, Double.NaN, "text", List.of(1)),
              new Mixed(true, 'c', 1, 0.0, null, List.of(1)),
              new Mixed(true, 'c', 1, 0.0, null, List.of(2)),
              new Bare(),
              new Bare());
      List<Object> seen = new ArrayList<>();
      for (Object one : records) {
        seen.add(one + " " + one.hashCode() + " " + Objects.equals(one, null));
        records.forEach(other -> seen.add(one.equals(other)));
      }
      return seen;
    }

    private long privately() {
      return secret * 2;
    }

    @Override
    String name() {
      return "samples";
    }
  }

  private record Mixed(
      boolean flag, char letter, long whole, double real, @Nullable String text, List<?> list) {}

  private record Bare() {}

  static class Base {
    String name() {
      return "base";
    }
  }

  interface Inner {
    default Supplier<String> greeting(Samples samples) {
      return () -> own() + samples.secret;
    }

    private String own() {
      return "inner";
    }
  }

  @Test
  void rewrittenCodeComputesWhatTheJvmsOwnDoes() throws Exception {
    Map<String, byte[]> files = nest();
    StaticCalls.rewrite(files);

    var samples = (Callable<?>) loaderOf(files).loadClass(SAMPLES).getConstructor().newInstance();

    List<Object> expected = new Samples().call();
    assertThat(expected.removeLast()).isEqualTo(true);
    expected.add(false);
    assertThat(samples.call()).isEqualTo(expected);
  }

  @Test
  void rewritingAgainChangesNothing() throws IOException {
    Map<String, byte[]> files = nest();
    StaticCalls.rewrite(files);
    Map<String, byte[]> once = Map.copyOf(files);

    StaticCalls.rewrite(files);

    assertThat(files).containsExactlyInAnyOrderEntriesOf(once);
  }

  private static Map<String, byte[]> nest() throws IOException {
    Map<String, byte[]> files = new LinkedHashMap<>();
    for (Class<?> member : StaticCallsTest.class.getNestMembers()) {
      String path = pathOf(member.getName());
      files.put(path, Resources.toByteArray(Resources.getResource(path)));
    }
    return files;
  }

  private static ClassLoader loaderOf(Map<String, byte[]> files) {
    return new ClassLoader(ClassLoader.getPlatformClassLoader()) {
      @Override
      protected Class<?> findClass(String name) throws ClassNotFoundException {
        byte[] bytes = files.get(pathOf(name));
        return bytes == null
            ? StaticCallsTest.class.getClassLoader().loadClass(name)
            : defineClass(name, bytes, 0, bytes.length);
      }
    };
  }

  private static String pathOf(String className) {
    return className.replace('.', '/') + ".class";
  }
}
