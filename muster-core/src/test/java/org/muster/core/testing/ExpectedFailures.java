package org.muster.core.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Runs the tests that are marked with {@link ExpectedFailure}. */
final class ExpectedFailures implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    ExpectedFailure mark = method.getExecutable().getAnnotation(ExpectedFailure.class);
    expectFailure(test::proceed, mark.value(), mark.showing());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static void expectFailure(Executable test, String bug, String showing) throws Throwable {
    if (showing.isBlank()) {
      throw new IllegalArgumentException("The mark must name the failure that it expects");
    }
    String file = "journal/bugs/" + bug + ".md";
    try {
      test.execute();
    } catch (AssertionError shown) {
      if (!onOneLine(String.valueOf(shown.getMessage())).contains(onOneLine(showing))) {
        throw new AssertionError(
            "This test was expected to fail with \"%s\", as %s says, but failed with: %s"
                .formatted(showing, file, shown.getMessage()),
            shown);
      }
      throw new TestAbortedException("This fails as expected: see " + file, shown);
    }
    throw new AssertionError(
        "This test was expected to fail, and passed. If the bug is fixed, remove the mark and the"
            + " README's entry, and describe the fix in "
            + file);
  }

  private static String onOneLine(String text) {
    return text.replaceAll("\\s+", " ");
  }
}
