package org.muster.lab.simulation.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.muster.core.transport.Frame;
import org.muster.protocol.overlay.Calls;
import org.muster.testkit.world.Weigher;

/**
 * Gives a frame the weight of the rows that its parcels stand for. One flagship question moves half
 * a gigabyte between 3,000 sites, and a surge has 200 in flight.
 */
public final class Ballast implements Weigher {
  private static final byte FIRST_BYTE_OF_MARK = (byte) (Parcel.MARK >>> 56);

  @Override
  public Load weigh(Frame frame, long order) {
    long bytes = frame.getSerializedSize();
    if (bytes < Parcel.LENGTH) {
      return new Load(bytes, order);
    }
    byte[] text = bodyOf(frame).toByteArray();
    ByteBuffer body = ByteBuffer.wrap(text);
    long orderOfRows = order;
    for (int at = 0; at <= text.length - Parcel.LENGTH; at++) {
      if (text[at] == FIRST_BYTE_OF_MARK && body.getLong(at) == Parcel.MARK) {
        bytes += body.getLong(at + Parcel.ABSENT_BYTES_AT);
        orderOfRows = body.getLong(at + Parcel.ORDER_AT);
      }
    }
    // The overlay took it for a control message, which it would not have done at its real size.
    return new Load(bytes, bytes > Calls.CONTROL_BYTES ? orderOfRows : order);
  }

  private static ByteString bodyOf(Frame frame) {
    return switch (frame.getKindCase()) {
      case REQUEST -> frame.getRequest().getBody();
      case REPLY -> frame.getReply().getBody();
      case TO_RELAY -> frame.getToRelay().getFrame();
      case FROM_RELAY -> frame.getFromRelay().getFrame();
      default -> ByteString.EMPTY;
    };
  }
}
