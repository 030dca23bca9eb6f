package org.muster.lab.simulation.scenarios;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A second copy of Muster's classes, in which chosen calls of the protocol go through {@link
 * InterceptedCall}. They are rewritten in memory, so production code needs no switches for bugs.
 */
final class Mutant extends ClassLoader {
  private static final DirectMethodHandleDesc BOOTSTRAP =
      ConstantDescs.ofCallsiteBootstrap(
          ClassDesc.of(InterceptedCall.class.getName()),
          "link",
          CD_CallSite,
          CD_MethodHandle,
          CD_String);

  static {
    registerAsParallelCapable();
  }

  /**
   * Names some calls, without packages. A call in a lambda belongs to the method around it, and one
   * in a nested class to the outermost class. A method reference is not a call.
   *
   * @param caller "Class.method", "Class", or {@link #ANYWHERE}
   * @param callee "Class.method" or "method"
   */
  record Calls(String caller, String callee) {
    static final String ANYWHERE = "*";

    boolean include(String type, String method, InvokeInstruction call) {
      String name = call.name().stringValue();
      return List.of(ANYWHERE, type, type + "." + method).contains(caller)
          && List.of(name, simpleName(call.owner().asInternalName()) + "." + name).contains(callee);
    }
  }

  private final List<Calls> chosen;
  private final Set<Calls> found = new HashSet<>();
  private final Map<String, byte[]> rewritten = new HashMap<>();

  Mutant(List<Calls> chosen) throws IOException {
    super(Mutant.class.getClassLoader());
    this.chosen = chosen;
    for (ClassPath.ClassInfo type : ClassPath.from(getParent()).getAllClasses()) {
      if (type.getName().startsWith("org.muster.protocol.")) {
        ClassModel original = ClassFile.of().parse(type.asByteSource().read());
        rewritten.put(type.getName(), ClassFile.of().transformClass(original, this::rewrite));
      }
    }
  }

  /** Those of the chosen calls that the protocol makes. */
  Set<Calls> found() {
    return Set.copyOf(found);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("org.muster.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = rewritten.containsKey(name) ? rewritten.get(name) : file.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException unreadable) {
      throw new ClassNotFoundException(name, unreadable);
    }
  }

  private void rewrite(ClassBuilder builder, ClassElement member) {
    if (!(member instanceof MethodModel method)) {
      builder.with(member);
      return;
    }
    String nested = method.parent().orElseThrow().thisClass().asInternalName();
    String type = simpleName(nested.replaceFirst("\\$.*", ""));
    String name = method.methodName().stringValue().replaceFirst("lambda\\$(\\w+)\\$.*", "$1");
    builder.transformMethod(
        method,
        MethodTransform.transformingCode(
            (code, element) -> {
              if (element instanceof InvokeInstruction call) {
                callsOf(type, name, call)
                    .ifPresentOrElse(
                        calls -> intercept(calls, method, call, code), () -> code.with(call));
              } else {
                code.with(element);
              }
            }));
  }

  private Optional<Calls> callsOf(String type, String method, InvokeInstruction call) {
    return chosen.stream().filter(calls -> calls.include(type, method, call)).findFirst();
  }

  /** Writes a dynamic call with the same arguments, and after them the calling object. */
  private void intercept(
      Calls calls, MethodModel caller, InvokeInstruction call, CodeBuilder code) {
    found.add(calls);
    var kind =
        switch (call.opcode()) {
          case Opcode.INVOKESTATIC ->
              call.isInterface()
                  ? DirectMethodHandleDesc.Kind.INTERFACE_STATIC
                  : DirectMethodHandleDesc.Kind.STATIC;
          case Opcode.INVOKEINTERFACE -> DirectMethodHandleDesc.Kind.INTERFACE_VIRTUAL;
          default -> DirectMethodHandleDesc.Kind.VIRTUAL;
        };
    String name = call.name().stringValue();
    MethodHandleDesc original =
        MethodHandleDesc.ofMethod(kind, call.owner().asSymbol(), name, call.typeSymbol());
    MethodTypeDesc type = original.invocationType();
    if (caller.flags().has(AccessFlag.STATIC) || caller.methodName().equalsString(INIT_NAME)) {
      code.aconst_null();
    } else {
      code.aload(0);
    }
    code.invokedynamic(
        DynamicCallSiteDesc.of(
            BOOTSTRAP,
            name,
            type.insertParameterTypes(type.parameterCount(), CD_Object),
            original,
            calls.toString()));
  }

  private static String simpleName(String internalName) {
    int start = Math.max(internalName.lastIndexOf('/'), internalName.lastIndexOf('$')) + 1;
    return internalName.substring(start);
  }
}
