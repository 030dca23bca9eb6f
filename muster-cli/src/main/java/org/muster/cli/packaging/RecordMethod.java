package org.muster.cli.packaging;

import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.runtime.ObjectMethods;
import java.util.List;

/** A record's {@code equals} or {@code hashCode}, as {@link ObjectMethods} would compute it. */
record RecordMethod(ClassDesc name, InvokeDynamicInstruction site) implements Substitute {
  /** The record's class and the names of its components come before their getters. */
  private static final int FIRST_GETTER = 2;

  private record Component(ClassDesc owner, String field, ClassDesc type) {
    CodeBuilder loadFrom(int slot, CodeBuilder code) {
      return code.aload(slot).getfield(owner, field, type);
    }
  }

  @Override
  public void define(ClassBuilder type) {
    type.withMethodBody(
        ENTRY,
        site.typeSymbol(),
        ACC_STATIC,
        site.name().equalsString("equals") ? this::compare : this::hash);
  }

  private void compare(CodeBuilder code) {
    ClassDesc owner = site.typeSymbol().parameterType(0);
    Label different = code.newLabel();
    code.aload(0).aload(1);
    code.ifThen(Opcode.IF_ACMPEQ, same -> same.iconst_1().ireturn());
    code.aload(1).instanceOf(owner).ifeq(different);
    code.aload(1).checkcast(owner).astore(2);
    components().forEach(component -> jumpIfUnequal(component, different, code));
    code.iconst_1().ireturn().labelBinding(different).iconst_0().ireturn();
  }

  /** Each component has a call of its own, where the JVM then meets only that one's class. */
  private static void jumpIfUnequal(Component component, Label different, CodeBuilder code) {
    ClassDesc type = component.type();
    component.loadFrom(2, component.loadFrom(0, code));
    if (type.isPrimitive()) {
      code.invokestatic(Boxes.of(type), "compare", MethodTypeDesc.of(CD_int, type, type));
      code.ifne(different);
      return;
    }
    Label equal = code.newLabel();
    code.if_acmpeq(equal);
    component.loadFrom(0, code).ifnull(different);
    component.loadFrom(2, component.loadFrom(0, code));
    code.invokevirtual(CD_Object, "equals", MethodTypeDesc.of(CD_boolean, CD_Object));
    code.ifeq(different).labelBinding(equal);
  }

  private void hash(CodeBuilder code) {
    code.iconst_0();
    for (Component component : components()) {
      ClassDesc type = component.type();
      component.loadFrom(0, code.bipush(31).imul());
      if (type.isPrimitive()) {
        code.invokestatic(Boxes.of(type), "hashCode", MethodTypeDesc.of(CD_int, type)).iadd();
      } else {
        code.ifThen(
            Opcode.IFNONNULL,
            present ->
                component
                    .loadFrom(0, present)
                    .invokevirtual(CD_Object, "hashCode", MethodTypeDesc.of(CD_int))
                    .iadd());
      }
    }
    code.ireturn();
  }

  private List<Component> components() {
    return site.bootstrapArgs().stream()
        .skip(FIRST_GETTER)
        .map(DirectMethodHandleDesc.class::cast)
        .map(
            getter ->
                new Component(
                    getter.owner(), getter.methodName(), getter.invocationType().returnType()))
        .toList();
  }
}
