package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import org.muster.core.roster.Member;

/**
 * A socket whose other end has proved who it is.
 *
 * @param certificate the other end's, which each process makes anew
 * @param dialled whether this peer opened the connection
 * @param startedAt when the socket opened, by the loop's time
 * @param clockOriginMillis what to add to the loop's time, which never jumps, to get that end's
 *     clock
 * @param release the version of Muster that the other end says that it runs
 */
record AuthenticatedSocket(
    Channel channel,
    Member member,
    ByteString certificate,
    boolean dialled,
    long startedAt,
    long clockOriginMillis,
    String release) {}
