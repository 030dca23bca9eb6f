package org.muster.peer.context;

import com.maxmind.db.CHMCache;
import com.maxmind.db.DatabaseRecord;
import com.maxmind.db.MaxMindDbConstructor;
import com.maxmind.db.MaxMindDbParameter;
import com.maxmind.db.Reader;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

/** One version of one MMDB file. It is mapped into memory until nothing refers to it. */
public record DatabaseFile(Path path, FileTime modified, Reader reader) {
  /** The fields that are read of a record. MaxMind's library fills them by reflection. */
  public record Fields(
      @MaxMindDbParameter(name = "autonomous_system_number") @Nullable Long asn,
      @MaxMindDbParameter(name = "autonomous_system_organization") @Nullable String owner,
      @MaxMindDbParameter(name = "country") @Nullable Country country) {
    @MaxMindDbConstructor
    public Fields {}
  }

  /** The same, for a record's country. */
  public record Country(@MaxMindDbParameter(name = "iso_code") @Nullable String code) {
    @MaxMindDbConstructor
    public Country {}
  }

  /** A network throughout which the details are the same. */
  record Block(IpNetwork network, Details details) {}

  static DatabaseFile open(Path path) throws IOException {
    try {
      FileTime modified = Files.getLastModifiedTime(path);
      return new DatabaseFile(path, modified, new Reader(path.toFile(), new CHMCache()));
    } catch (IOException | RuntimeException unreadable) {
      throw new IOException(
          "context.databases: " + path + " cannot be read as an MMDB file (" + unreadable + ").",
          unreadable);
    }
  }

  Block blockOf(IpAddress address) {
    if (address.family() > reader.getMetadata().ipVersion()) {
      return new Block(IpNetwork.holding(address, 0), Details.UNKNOWN);
    }
    try {
      // InetAddress would turn an IPv4-mapped address into an IPv4 one, with another prefix length.
      InetAddress asked =
          address.family() == 4
              ? InetAddress.getByAddress(address.toBytes())
              : Inet6Address.getByAddress(null, address.toBytes(), -1);
      DatabaseRecord<Fields> found = reader.getRecord(asked, Fields.class);
      Fields fields = found.data();
      return new Block(
          IpNetwork.holding(address, found.network().prefixLength()),
          fields == null
              ? Details.UNKNOWN
              : new Details(
                  fields.asn, fields.owner, fields.country == null ? null : fields.country.code));
    } catch (IOException | RuntimeException unreadable) {
      throw new IllegalArgumentException(
          "the database " + path.getFileName() + " is damaged, or is not laid out as MaxMind's are",
          unreadable);
    }
  }
}
