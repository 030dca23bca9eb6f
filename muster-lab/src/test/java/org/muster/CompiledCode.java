package org.muster;

import com.tngtech.archunit.core.importer.ClassFileImporter;

/** Muster's classes as the compiler wrote them. */
final class CompiledCode {
  private CompiledCode() {}

  /** It leaves out the program's copies, which are on the class path too, but are rewritten. */
  static ClassFileImporter importer() {
    return new ClassFileImporter().withImportOption(place -> !place.contains("/program/lib/"));
  }
}
