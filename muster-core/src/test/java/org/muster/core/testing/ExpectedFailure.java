package org.muster.core.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows a bug which is still open. The test asserts the right behaviour, and
 * runs. While an assertion of it fails, it is reported as skipped. Once it passes, it fails the
 * build, so that the mark and the README's entry are removed with the bug.
 *
 * <p>Only the failed assertion that {@link #showing} names counts. Any other failure fails the
 * build, since it means another bug or a broken test. Assertions after the named one never run, so
 * put it last.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailures.class)
public @interface ExpectedFailure {
  /** The name of the bug's file in {@code journal/bugs}, without {@code .md}. */
  String value();

  /**
   * Text that the failed assertion's message holds, such as its description. Any run of white space
   * matches any other.
   */
  String showing();
}
