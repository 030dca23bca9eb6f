package org.muster.cli.packaging;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.Optional;

/** A class whose one static method does what an {@code invokedynamic} instruction would. */
sealed interface Substitute permits LambdaClass, RecordMethod {
  /** The name of that method. It has the instruction's type. */
  String ENTRY = "call";

  /** Empty for the kinds that are rare, such as serializable lambdas, which stay as they are. */
  static Optional<Substitute> of(ClassDesc name, InvokeDynamicInstruction site) {
    DirectMethodHandleDesc bootstrap = site.bootstrapMethod();
    return switch (bootstrap.owner().displayName() + "." + bootstrap.methodName()) {
      case "LambdaMetafactory.metafactory" -> Optional.of(new LambdaClass(name, site));
      case "ObjectMethods.bootstrap" ->
          site.name().equalsString("toString")
              ? Optional.empty()
              : Optional.of(new RecordMethod(name, site));
      default -> Optional.empty();
    };
  }

  ClassDesc name();

  /** Adds its members. They may use the private ones of the instruction's nest. */
  void define(ClassBuilder type);
}
