package org.muster.peer.postgres.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the server's messages. Nothing is sure to leave before {@link #flush}. */
public final class Outgoing {
  /** A signature, no flags and no extension. */
  private static final byte[] COPY_HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

  /** The messages that say nothing but their type. */
  public enum Signal {
    PARSED('1'),
    BOUND('2'),
    CLOSED('3'),
    NO_DATA('n'),
    EMPTY_QUERY('I'),
    COPY_DONE('c'),
    SUSPENDED('s');

    private final char type;

    Signal(char type) {
      this.type = type;
    }
  }

  private static final int AUTHENTICATED = 0;
  private static final int PASSWORD_WANTED = 3;

  private final DataOutputStream output;

  public Outgoing(OutputStream output) {
    this.output = new DataOutputStream(new BufferedOutputStream(output, 32 << 10));
  }

  public void signal(Signal signal) throws IOException {
    send(signal.type, ByteStreams.newDataOutput());
  }

  public void askForPassword() throws IOException {
    send('R', numbers(PASSWORD_WANTED));
    flush();
  }

  public void authenticated(long cancelKey) throws IOException {
    send('R', numbers(AUTHENTICATED));
    send('K', numbers((int) (cancelKey >>> Integer.SIZE), (int) cancelKey));
  }

  /** Tells a client of a later minor version to speak 3.0, without the options that it named. */
  public void negotiate(int version, List<String> unknownOptions) throws IOException {
    ByteArrayDataOutput body = numbers(version, unknownOptions.size());
    unknownOptions.forEach(option -> text(body, option));
    send('v', body);
  }

  public void setting(String name, String value) throws IOException {
    send('S', text(text(ByteStreams.newDataOutput(), name), value));
  }

  public void ready(boolean inTransaction) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    body.writeByte(inTransaction ? 'T' : 'I');
    send('Z', body);
    flush();
  }

  public void parameterTypes(List<Integer> oids) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    body.writeShort(oids.size());
    oids.forEach(body::writeInt);
    send('t', body);
  }

  public void fields(List<ResultColumn> fields, Formats formats) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    body.writeShort(fields.size());
    for (int index = 0; index < fields.size(); index++) {
      ResultColumn field = fields.get(index);
      text(body, field.name());
      body.writeInt(0); // The column is from no table.
      body.writeShort(0); // So it has no column number.
      body.writeInt(field.type().oid());
      body.writeShort(field.type().length());
      body.writeInt(-1); // No precision or other modifier.
      body.writeShort(formats.isBinary(index) ? 1 : 0);
    }
    send('T', body);
  }

  public void row(List<@Nullable String> values, List<ResultColumn> fields, Formats formats)
      throws IOException {
    row('D', new byte[0], values, fields, formats);
  }

  private void row(
      char type,
      byte[] prefix,
      List<@Nullable String> values,
      List<ResultColumn> fields,
      Formats formats)
      throws IOException {
    byte[] @Nullable [] encoded = new byte[values.size()][];
    int length = Integer.BYTES + prefix.length + Short.BYTES + Integer.BYTES * encoded.length;
    for (int index = 0; index < encoded.length; index++) {
      String value = values.get(index);
      if (value != null) {
        encoded[index] =
            formats.isBinary(index)
                ? BinaryValues.encode(fields.get(index).type(), value)
                : value.getBytes(UTF_8);
        length += encoded[index].length;
      }
    }
    // The streams take a lock for each write, which was most of a row's cost.
    ByteBuffer message = ByteBuffer.allocate(1 + length);
    message.put((byte) type).putInt(length).put(prefix).putShort((short) encoded.length);
    for (byte[] bytes : encoded) {
      if (bytes == null) {
        message.putInt(-1);
      } else {
        message.putInt(bytes.length).put(bytes);
      }
    }
    output.write(message.array());
  }

  /** Announces a COPY of so many columns, all as text. */
  public void beginCopy(int columns, boolean isBinary) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    body.writeByte(isBinary ? 1 : 0);
    body.writeShort(columns);
    for (int column = 0; column < columns; column++) {
      body.writeShort(isBinary ? 1 : 0);
    }
    send('H', body);
  }

  /** Drivers expect the header of a binary COPY in one message with what follows it. */
  public void copyRow(List<@Nullable String> values, List<ResultColumn> fields, boolean isFirst)
      throws IOException {
    row('d', isFirst ? COPY_HEADER : new byte[0], values, fields, Formats.BINARY);
  }

  public void endBinaryCopy(boolean hadNoRows) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    body.write(hadNoRows ? COPY_HEADER : new byte[0]);
    body.writeShort(-1);
    send('d', body);
  }

  public void copyLine(String line) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    body.write(line.getBytes(UTF_8));
    send('d', body);
  }

  public void complete(String tag) throws IOException {
    send('C', text(ByteStreams.newDataOutput(), tag));
  }

  public void warning(String message) throws IOException {
    send('N', end(report("WARNING", "01000", message)));
  }

  public void notice(String message) throws IOException {
    send('N', end(report("NOTICE", "00000", message)));
  }

  public void error(SqlError error) throws IOException {
    error("ERROR", error);
  }

  /** Sends an error after which the connection ends. */
  public void fatal(SqlError error) throws IOException {
    error("FATAL", error);
    flush();
  }

  public void flush() throws IOException {
    output.flush();
  }

  private void error(String severity, SqlError error) throws IOException {
    ByteArrayDataOutput body =
        report(severity, error.state.code, String.valueOf(error.getMessage()));
    part(body, 'D', error.detail);
    part(body, 'H', error.hint);
    part(body, 'P', error.position > 0 ? Integer.toString(error.position) : "");
    part(body, 'R', error.routine);
    send('E', end(body));
  }

  private void send(char type, ByteArrayDataOutput body) throws IOException {
    byte[] bytes = body.toByteArray();
    output.writeByte(type);
    output.writeInt(Integer.BYTES + bytes.length);
    output.write(bytes);
  }

  private static ByteArrayDataOutput report(String severity, String code, String message) {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    part(body, 'S', severity);
    part(body, 'V', severity);
    part(body, 'C', code);
    part(body, 'M', message);
    return body;
  }

  private static void part(ByteArrayDataOutput body, char label, String value) {
    if (!value.isEmpty()) {
      body.writeByte(label);
      text(body, value);
    }
  }

  private static ByteArrayDataOutput numbers(int... numbers) {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    for (int number : numbers) {
      body.writeInt(number);
    }
    return body;
  }

  /**
   * Writes a text. A zero byte ends a text, so one inside it would let a site's data pose as
   * further fields.
   */
  private static ByteArrayDataOutput text(ByteArrayDataOutput body, String text) {
    body.write(text.replace('\0', ' ').getBytes(UTF_8));
    return end(body);
  }

  private static ByteArrayDataOutput end(ByteArrayDataOutput body) {
    body.writeByte(0);
    return body;
  }
}
