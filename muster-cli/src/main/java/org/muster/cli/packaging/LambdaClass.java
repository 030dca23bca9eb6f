package org.muster.cli.packaging;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.util.List;

/**
 * The class that {@link LambdaMetafactory#metafactory} would make for one lambda or method
 * reference, but with a name.
 */
record LambdaClass(ClassDesc name, InvokeDynamicInstruction site) implements Substitute {
  private static final String ONLY_INSTANCE = "ONLY";

  @Override
  public void define(ClassBuilder type) {
    type.withInterfaceSymbols(site.typeSymbol().returnType())
        .withMethodBody(INIT_NAME, constructorType(), ACC_PRIVATE, this::keepCaptured)
        .withMethodBody(site.name().stringValue(), erasedType(), ACC_PUBLIC, this::callTarget);
    for (int place = 0; place < captured().size(); place++) {
      type.withField(fieldAt(place), captured().get(place), ACC_PRIVATE | ACC_FINAL);
    }
    if (captured().isEmpty()) {
      type.withField(ONLY_INSTANCE, name, ACC_PRIVATE | ACC_STATIC | ACC_FINAL)
          .withMethodBody(
              CLASS_INIT_NAME,
              MTD_void,
              ACC_STATIC,
              code -> instantiate(code).putstatic(name, ONLY_INSTANCE, name).return_());
    }
    type.withMethodBody(
        ENTRY,
        site.typeSymbol(),
        ACC_STATIC,
        code ->
            (captured().isEmpty() ? code.getstatic(name, ONLY_INSTANCE, name) : instantiate(code))
                .areturn());
  }

  private CodeBuilder instantiate(CodeBuilder code) {
    code.new_(name).dup();
    for (int place = 0; place < captured().size(); place++) {
      load(code, place, captured().get(place));
    }
    return code.invokespecial(name, INIT_NAME, constructorType());
  }

  private void keepCaptured(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
    for (int place = 0; place < captured().size(); place++) {
      load(code.aload(0), place, captured().get(place));
      code.putfield(name, fieldAt(place), captured().get(place));
    }
    code.return_();
  }

  private void callTarget(CodeBuilder code) {
    var target = (DirectMethodHandleDesc) site.bootstrapArgs().get(1);
    var exactType = (MethodTypeDesc) site.bootstrapArgs().get(2);
    MethodTypeDesc targetType = target.invocationType();
    Opcode call = opcodeFor(target);
    if (call == Opcode.INVOKESPECIAL) {
      code.new_(target.owner()).dup();
    }
    for (int place = 0; place < captured().size(); place++) {
      code.aload(0).getfield(name, fieldAt(place), captured().get(place));
    }
    for (int place = 0; place < exactType.parameterCount(); place++) {
      ClassDesc erased = erasedType().parameterType(place);
      ClassDesc exact = exactType.parameterType(place);
      ClassDesc wanted = targetType.parameterType(captured().size() + place);
      load(code, place, erased);
      Boxes.convert(code, erased, exact);
      Boxes.convert(code, exact, wanted);
    }
    code.invoke(
        call,
        target.owner(),
        target.methodName(),
        MethodTypeDesc.ofDescriptor(target.lookupDescriptor()),
        target.isOwnerInterface());
    ClassDesc result = erasedType().returnType();
    if (!result.equals(CD_void)) {
      Boxes.convert(code, targetType.returnType(), result);
    }
    code.return_(TypeKind.from(result));
  }

  /** The compiler wraps {@code super::method} in a lambda, so a special handle is a private one. */
  private static Opcode opcodeFor(DirectMethodHandleDesc target) {
    return switch (target.kind()) {
      case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
      case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
      default -> target.isOwnerInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
    };
  }

  private static void load(CodeBuilder code, int parameter, ClassDesc type) {
    code.loadLocal(TypeKind.from(type), code.parameterSlot(parameter));
  }

  private static String fieldAt(int place) {
    return "captured" + place;
  }

  private List<ClassDesc> captured() {
    return site.typeSymbol().parameterList();
  }

  private MethodTypeDesc constructorType() {
    return site.typeSymbol().changeReturnType(CD_void);
  }

  private MethodTypeDesc erasedType() {
    return (MethodTypeDesc) site.bootstrapArgs().getFirst();
  }
}
