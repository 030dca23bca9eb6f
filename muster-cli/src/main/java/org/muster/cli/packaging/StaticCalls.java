package org.muster.cli.packaging;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.attribute.RuntimeInvisibleTypeAnnotationsAttribute;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * Replaces a jar's lambdas, and its records' {@code equals} and {@code hashCode}, with ordinary
 * code. The classes that the JVM makes for them have no names, so they cannot be compiled ahead.
 * And it reaches them through method handles, which only the optimising compiler sees through. See
 * journal/nothing-left-to-interpret.md.
 */
public final class StaticCalls {
  private static final String SUFFIX = ".class";

  /** The same sources then give the same jar. */
  private static final LocalDateTime TIME_OF_ENTRIES = LocalDateTime.of(2000, 1, 1, 0, 0);

  /** Computing stack maps would need every library's classes, and the old ones still hold. */
  private static final ClassFile CLASS_FILES =
      ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  private final Map<String, byte[]> files;
  private final Map<ClassDesc, List<Substitute>> substitutesByHost = new LinkedHashMap<>();

  private StaticCalls(Map<String, byte[]> files) {
    this.files = files;
  }

  /** Rewrites Muster's own jars in the folder that is its argument. Doing so again is harmless. */
  public static void main(String[] arguments) throws IOException {
    List<Path> jars = new ArrayList<>();
    try (var found = Files.newDirectoryStream(Path.of(arguments[0]), "muster-*.jar")) {
      found.forEach(jars::add);
    }
    for (Path jar : jars) {
      Map<String, byte[]> files = read(jar);
      rewrite(files);
      Path draft = jar.resolveSibling(jar.getFileName() + ".next");
      write(files, draft);
      Files.move(draft, jar, ATOMIC_MOVE);
    }
  }

  /**
   * @param files by their paths. They must hold whole nests
   */
  static void rewrite(Map<String, byte[]> files) {
    StaticCalls jar = new StaticCalls(files);
    files.replaceAll((path, bytes) -> path.endsWith(SUFFIX) ? jar.replaceCallSites(bytes) : bytes);
    jar.substitutesByHost.forEach(jar::addToNest);
  }

  private byte[] replaceCallSites(byte[] bytes) {
    ClassModel type = CLASS_FILES.parse(bytes);
    CallSites sites = new CallSites(type);
    byte[] replaced =
        CLASS_FILES.transformClass(type, ClassTransform.transformingMethods(sites::replaceIn));
    return sites.count == 0 ? bytes : replaced;
  }

  private void addToNest(ClassDesc host, List<Substitute> substitutes) {
    ClassModel type = CLASS_FILES.parse(requireNonNull(files.get(pathOf(host))));
    List<ClassDesc> members = new ArrayList<>();
    for (Substitute substitute : substitutes) {
      files.put(pathOf(substitute.name()), classFor(substitute, host));
      members.add(substitute.name());
    }
    type.findAttribute(Attributes.nestMembers())
        .ifPresent(nest -> nest.nestMembers().forEach(member -> members.add(member.asSymbol())));
    ClassTransform withMembers =
        ClassTransform.dropping(NestMembersAttribute.class::isInstance)
            .andThen(
                ClassTransform.endHandler(
                    end -> end.with(NestMembersAttribute.ofSymbols(members))));
    files.put(pathOf(host), CLASS_FILES.transformClass(type, withMembers));
  }

  private static byte[] classFor(Substitute substitute, ClassDesc host) {
    return ClassFile.of()
        .build(
            substitute.name(),
            type ->
                substitute.define(
                    type.withFlags(AccessFlag.FINAL, AccessFlag.SUPER, AccessFlag.SYNTHETIC)
                        .with(NestHostAttribute.of(host))));
  }

  /** Those of one class. */
  private final class CallSites {
    private final ClassDesc owner;
    private final ClassDesc host;
    int count;

    CallSites(ClassModel type) {
      owner = type.thisClass().asSymbol();
      host =
          type.findAttribute(Attributes.nestHost())
              .map(nest -> nest.nestHost().asSymbol())
              .orElse(owner);
    }

    void replaceIn(MethodBuilder method, MethodElement element) {
      if (element instanceof CodeModel code) {
        CodeTransform keepingStackMaps =
            CodeTransform.endHandler(
                end -> code.findAttribute(Attributes.stackMapTable()).ifPresent(end::with));
        method.transformCode(code, keepingStackMaps.andThen(this::replace));
      } else {
        method.with(element);
      }
    }

    private void replace(CodeBuilder code, CodeElement element) {
      switch (element) {
        case InvokeDynamicInstruction site ->
            Substitute.of(owner.nested("$Site" + count), site)
                .ifPresentOrElse(substitute -> call(substitute, site, code), () -> code.with(site));
        // These would keep their old offsets, and only compilers read them.
        case RuntimeVisibleTypeAnnotationsAttribute _,
            RuntimeInvisibleTypeAnnotationsAttribute _ -> {}
        default -> code.with(element);
      }
    }

    private void call(Substitute substitute, InvokeDynamicInstruction site, CodeBuilder code) {
      count++;
      substitutesByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(substitute);
      code.invokestatic(substitute.name(), Substitute.ENTRY, site.typeSymbol());
    }
  }

  private static String pathOf(ClassDesc type) {
    String descriptor = type.descriptorString();
    return descriptor.substring(1, descriptor.length() - 1) + SUFFIX;
  }

  private static Map<String, byte[]> read(Path jar) throws IOException {
    Map<String, byte[]> files = new LinkedHashMap<>();
    try (var in = new ZipInputStream(Files.newInputStream(jar))) {
      for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
        files.put(entry.getName(), in.readAllBytes());
      }
    }
    return files;
  }

  private static void write(Map<String, byte[]> files, Path jar) throws IOException {
    try (var out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        ZipEntry entry = new ZipEntry(file.getKey());
        entry.setTimeLocal(TIME_OF_ENTRIES);
        out.putNextEntry(entry);
        out.write(file.getValue());
      }
    }
  }
}
