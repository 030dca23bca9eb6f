package org.muster.testkit.world;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.muster.core.runtime.Disk;

/** Files in memory, which keep what {@link Disk} promises and nothing more. */
public final class SimulatedDisk implements Disk {
  /**
   * What was last written under each name, on any disk. Equal contents are shared, because every
   * answer is on 16 disks, and at 10,000 sites it takes a third of a megabyte. They are found by
   * the name's hash, since hashing every peer's roster files took a third of such a run.
   */
  private static final ConcurrentMap<Integer, ByteString> LAST_WRITTEN =
      new MapMaker().weakValues().makeMap();

  private static final long AMPLE_BYTES = 1L << 50;

  private final RandomGenerator random;
  private final TreeMap<String, ByteString> files = new TreeMap<>();
  private final TreeMap<String, SimulatedDisk> folders = new TreeMap<>();
  private final Set<String> rotted = new TreeSet<>();
  private long mostFiles = Long.MAX_VALUE;
  private boolean full;
  private boolean unreadable;
  private boolean lookUpsFail;
  private long stamp = 1;
  private long boot;
  private long writes;
  private long capacity = AMPLE_BYTES;

  /** What a disk held at one moment. */
  public record Backup(
      ImmutableSortedMap<String, ByteString> files, ImmutableSortedMap<String, Backup> folders) {
    public static final Backup EMPTY = new Backup(ImmutableSortedMap.of(), ImmutableSortedMap.of());
  }

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Another set of files, which shares this one's faults. */
  public SimulatedDisk folder(String name) {
    return folders.computeIfAbsent(
        name,
        _ -> {
          SimulatedDisk folder = new SimulatedDisk(random);
          folder.full = full;
          return folder;
        });
  }

  @Override
  public void write(String name, ByteString content) throws IOException {
    if (full) {
      throw new IOException("No space left on device");
    }
    writes++;
    files.put(
        name,
        LAST_WRITTEN.merge(
            name.hashCode(), content, (last, next) -> last.equals(next) ? last : next));
  }

  /** Counts the writes to this folder. Each costs a real disk two syncs. */
  public long writes() {
    return writes;
  }

  long writesWithFolders() {
    long sum = writes;
    for (SimulatedDisk folder : folders.values()) {
      sum += folder.writesWithFolders();
    }
    return sum;
  }

  @Override
  public Optional<ByteString> read(String name) throws IOException {
    checkReadable();
    if (lookUpsFail) {
      throw new IOException("Permission denied");
    }
    return Optional.ofNullable(files.get(name));
  }

  @Override
  public boolean has(String name) {
    return !lookUpsFail && files.containsKey(name);
  }

  @Override
  public boolean lacks(String name) {
    return !lookUpsFail && !files.containsKey(name);
  }

  @Override
  public long size(String name) {
    return lookUpsFail ? 0 : files.getOrDefault(name, ByteString.EMPTY).size();
  }

  @Override
  public void writeStamp(String name) throws IOException {
    write(name, ByteString.EMPTY);
  }

  @Override
  public long stamp(String name) {
    return has(name) ? stamp : NO_STAMP;
  }

  @Override
  public long boot() {
    return boot;
  }

  /** The machine that holds this disk reboots. */
  void reboot() {
    boot++;
  }

  @Override
  public boolean delete(String name) {
    return files.remove(name) != null;
  }

  /**
   * Returns the free space, counting this folder's files alone. A disk that is {@linkplain #setFull
   * full} still reports free space.
   */
  @Override
  public long freeBytes() {
    return capacity == AMPLE_BYTES
        ? capacity
        : capacity - files.values().stream().mapToLong(ByteString::size).sum();
  }

  @Override
  public long spareFiles() {
    return Math.max(0, mostFiles - files.size());
  }

  public void setMostFiles(long count) {
    mostFiles = count;
  }

  /** Loses a file's later versions, in a way that its next reader can notice. */
  public void rotBackTo(String name, ByteString earlier) {
    files.put(name, earlier);
    rotted.add(name);
  }

  @Override
  public boolean wasDamaged(String name) {
    return rotted.remove(name);
  }

  public void setCapacity(long bytes) {
    capacity = bytes;
  }

  @Override
  public void forEachName(String prefix, Consumer<String> action) throws IOException {
    checkReadable();
    files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().forEach(action);
  }

  @Override
  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  public void setFull(boolean full) {
    this.full = full;
    folders.values().forEach(folder -> folder.setFull(full));
  }

  /** Has every reading and listing fail, as when a process has run out of file descriptors. */
  public void setUnreadable(boolean unreadable) {
    this.unreadable = unreadable;
  }

  /**
   * Lets files be listed but not looked up, as in a folder that has lost its execute permission.
   */
  public void setLookUpsFail(boolean lookUpsFail) {
    this.lookUpsFail = lookUpsFail;
  }

  private void checkReadable() throws IOException {
    if (unreadable) {
      throw new IOException("Too many open files");
    }
  }

  public Backup backUp() {
    ImmutableSortedMap.Builder<String, Backup> inner = ImmutableSortedMap.naturalOrder();
    folders.forEach((name, folder) -> inner.put(name, folder.backUp()));
    return new Backup(ImmutableSortedMap.copyOf(files), inner.buildOrThrow());
  }

  /** Copies the files back one by one, which gives them new stamps. */
  public void restoreCopies(Backup backup) {
    restore(backup);
    stamp++;
  }

  /** Puts back an image of the whole disk, which takes a reboot. */
  public void restore(Backup backup) {
    reboot();
    files.clear();
    files.putAll(backup.files());
    folders.forEach(
        (name, folder) -> folder.restore(backup.folders().getOrDefault(name, Backup.EMPTY)));
  }

  public void wipe() {
    restore(Backup.EMPTY);
  }

  /** Flips one bit of the file, or cuts it short. */
  public void damage(String name) {
    ByteString content = files.get(name);
    if (content == null || content.isEmpty()) {
      return;
    }
    int place = random.nextInt(content.size());
    if (random.nextBoolean()) {
      files.put(name, content.substring(0, place));
      return;
    }
    byte[] bytes = content.toByteArray();
    bytes[place] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    files.put(name, ByteString.copyFrom(bytes));
  }
}
