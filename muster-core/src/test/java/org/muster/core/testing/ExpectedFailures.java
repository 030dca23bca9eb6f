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
    expectFailure(
        test::proceed, method.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static void expectFailure(Executable test, String bug) throws Throwable {
    String file = "journal/bugs/" + bug + ".md";
    try {
      test.execute();
    } catch (AssertionError shown) {
      throw new TestAbortedException("This fails as expected: see " + file, shown);
    }
    throw new AssertionError(
        "This test was expected to fail, and passed. If the bug is fixed, remove the mark and the"
            + " README's entry, and describe the fix in "
            + file);
  }
}
