package org.muster.cli.packaging;

import static java.lang.constant.ConstantDescs.CD_Number;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Java's conversions between primitive types and their boxes, as bytecode. */
final class Boxes {
  private static final Map<ClassDesc, ClassDesc> PRIMITIVES_BY_BOX =
      Stream.of(TypeKind.values())
          .filter(kind -> kind != TypeKind.REFERENCE && kind != TypeKind.VOID)
          .map(TypeKind::upperBound)
          .collect(Collectors.toMap(Boxes::of, primitive -> primitive));

  private Boxes() {}

  static ClassDesc of(ClassDesc primitive) {
    MethodType giving = MethodType.methodType(Class.forPrimitiveName(primitive.displayName()));
    return ClassDesc.of(giving.wrap().returnType().getName());
  }

  /** Widens, boxes, unboxes or casts the value on top of the stack. */
  static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
    if (from.isPrimitive() && to.isPrimitive()) {
      code.conversion(TypeKind.from(from), TypeKind.from(to));
    } else if (from.isPrimitive()) {
      code.invokestatic(of(from), "valueOf", MethodTypeDesc.of(of(from), from));
    } else if (to.isPrimitive()) {
      unbox(code, from, to);
    } else if (!to.equals(from) && !to.equals(CD_Object)) {
      code.checkcast(to);
    }
  }

  private static void unbox(CodeBuilder code, ClassDesc from, ClassDesc to) {
    ClassDesc held = PRIMITIVES_BY_BOX.getOrDefault(from, to);
    ClassDesc box = held.equals(CD_boolean) || held.equals(CD_char) ? of(held) : CD_Number;
    code.checkcast(box).invokevirtual(box, held.displayName() + "Value", MethodTypeDesc.of(held));
    convert(code, held, to);
  }
}
