package org.muster.testkit.world;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One site's machine. Its disk and access line persist, while its process can crash and restart.
 */
public final class Host {
  private final String site;
  private final EventQueue events;
  private final Network network;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final SimulatedDisk keyDisk;
  final Line upward;
  final Line downward;
  private SimulatedLoop loop;
  private SimulatedTransport transport;
  private @Nullable TimedMachine machine;
  private boolean powered = true;
  private boolean blocksInbound;
  private long clockErrorMillis;

  Host(String site, int megabits, EventQueue events, Network network, SplittableRandom random) {
    this.site = site;
    this.events = events;
    this.network = network;
    this.random = random;
    SplittableRandom forDisks = random.split();
    disk = new SimulatedDisk(forDisks);
    keyDisk = new SimulatedDisk(forDisks);
    upward = new Line(megabits);
    downward = new Line(megabits);
    loop = new SimulatedLoop(this, events, random.split());
    transport = new SimulatedTransport(this, loop, network);
  }

  public String site() {
    return site;
  }

  /** Returns the loop of the present process, or of the last one if none is running. */
  public SimulatedLoop loop() {
    return loop;
  }

  /** Returns the transport of the present process, or of the last one if none is running. */
  public SimulatedTransport transport() {
    return transport;
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** Returns the disk that holds the site's key, which does not share the other's faults. */
  public SimulatedDisk keyDisk() {
    return keyDisk;
  }

  /** Has its next processes run on that machine, where their work takes time. */
  public void moveTo(TimedMachine shared) {
    machine = shared;
  }

  /** Whether there is a process, paused or not. */
  public boolean isUp() {
    return !loop.isStopped();
  }

  public boolean isPaused() {
    return loop.isPaused();
  }

  /** The process dies. Its links are reset, and new ones are refused. */
  public void crash() {
    loop.stop();
    transport.close(powered);
  }

  /** The machine falls silent, and writes that were under way are lost. It will reboot. */
  public void losePower() {
    powered = false;
    keyDisk.reboot();
    crash();
  }

  /** Crashes the process if there is one, and gives a new loop and transport for the next. */
  public void restart() {
    crash();
    powered = true;
    loop = new SimulatedLoop(this, events, random.split());
    transport = new SimulatedTransport(this, loop, network);
  }

  /** The process stands still while its clocks go on. Its links stay open, and silent. */
  public void pause() {
    loop.pause();
  }

  public void resume() {
    loop.resume();
  }

  /** Makes the wall clock wrong by this much. */
  public void setClockError(long millis) {
    clockErrorMillis = millis;
  }

  /** Sets a firewall that silently drops new inbound connections. Existing ones carry on. */
  public void setBlocksInbound(boolean blocks) {
    blocksInbound = blocks;
  }

  public boolean blocksInbound() {
    return blocksInbound;
  }

  public long bytesSent() {
    return upward.bytes();
  }

  public long bytesReceived() {
    return downward.bytes();
  }

  @Nullable TimedMachine machine() {
    return machine;
  }

  long writes() {
    return disk.writesWithFolders() + keyDisk.writesWithFolders();
  }

  long clockErrorMillis() {
    return clockErrorMillis;
  }

  boolean isPowered() {
    return powered;
  }
}
