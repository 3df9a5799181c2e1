import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Usage: java Orders.java JDBC_URL SELLER_ID. Expects the tables of the shop database. */
public class Orders {
    static final Timestamp CREATED_AT = Timestamp.valueOf("2024-02-29 12:34:56.789");
    static final byte[] RECEIPT = {0, -1, 39, 92};

    public static void main(String[] arguments) throws SQLException {
        long sellerId = Long.parseLong(arguments[1]);
        try (Connection connection = DriverManager.getConnection(arguments[0], "root", "")) {
            requireEqual(connection.isValid(10), true);
            placeOrder(connection, sellerId);
            checkOrder(connection, sellerId);
            checkGeneratedKeys(connection, sellerId);
            checkMetadata(connection.getMetaData());
        }
    }

    static void placeOrder(Connection connection, long sellerId) throws SQLException {
        connection.setAutoCommit(false);
        connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        PreparedStatement order = connection.prepareStatement(
            "INSERT INTO orders (seller_id, order_id, total, note, receipt, created_at) VALUES (?, 1, ?, ?, ?, ?)");
        order.setLong(1, sellerId);
        order.setBigDecimal(2, new BigDecimal("19.90"));
        order.setString(3, "it's \uD83C\uDF81");
        order.setBinaryStream(4, new ByteArrayInputStream(RECEIPT));
        order.setTimestamp(5, CREATED_AT);
        requireEqual(order.executeUpdate(), 1);
        PreparedStatement item = connection.prepareStatement("INSERT INTO order_items VALUES (?, 1, ?, 2)");
        for (int itemId = 1; itemId <= 50; itemId++) {
            item.setLong(1, sellerId);
            item.setInt(2, itemId);
            item.addBatch();
        }
        requireEqual(item.executeBatch().length, 50);
        Savepoint savepoint = connection.setSavepoint();
        requireEqual(connection.createStatement().executeUpdate("DELETE FROM order_items WHERE seller_id = " + sellerId), 50);
        connection.rollback(savepoint);
        connection.commit();
        connection.setAutoCommit(true);
    }

    static void checkOrder(Connection connection, long sellerId) throws SQLException {
        PreparedStatement select = connection.prepareStatement("SELECT * FROM orders WHERE seller_id = ? AND order_id = 1");
        select.setLong(1, sellerId);
        ResultSet order = select.executeQuery();
        requireEqual(order.next(), true);
        requireEqual(order.getObject("seller_id"), sellerId);
        requireEqual(order.getObject("total"), new BigDecimal("19.90"));
        requireEqual(order.getObject("note"), "it's \uD83C\uDF81");
        requireEqual(order.getObject("details"), null);
        requireEqual(order.getBytes("receipt"), RECEIPT);
        requireEqual(order.getObject("created_at"), CREATED_AT);
        ResultSet total = connection.createStatement().executeQuery("SELECT SUM(quantity) FROM order_items WHERE seller_id = " + sellerId);
        total.next();
        requireEqual(total.getInt(1), 100);
        try {
            connection.createStatement().execute("INSERT INTO order_items VALUES (" + sellerId + ", 1, 1, 1)");
            throw new AssertionError("a duplicate key was accepted");
        } catch (SQLIntegrityConstraintViolationException exception) {
            requireEqual(exception.getErrorCode(), 1062);
        }
    }

    static void checkGeneratedKeys(Connection connection, long sellerId) throws SQLException {
        Statement statement = connection.createStatement();
        statement.execute("CREATE TABLE IF NOT EXISTS events (id BIGINT AUTO_INCREMENT PRIMARY KEY, seller_id BIGINT)");
        statement.executeUpdate("INSERT INTO events (seller_id) VALUES (" + sellerId + ")", Statement.RETURN_GENERATED_KEYS);
        List<String> keys = listValues(statement.getGeneratedKeys(), "insert_id");
        requireEqual(listValues(statement.executeQuery("SELECT id FROM events WHERE seller_id = " + sellerId), "id"), keys);
    }

    static void checkMetadata(DatabaseMetaData metadata) throws SQLException {
        requireEqual(listValues(metadata.getTables("shop", null, "order%", new String[] {"TABLE"}), "TABLE_NAME"), List.of("order_items", "orders"));
        requireEqual(listValues(metadata.getColumns("shop", null, "order_items", "%"), "TYPE_NAME"), List.of("BIGINT", "BIGINT", "INT", "INT"));
        requireEqual(listValues(metadata.getPrimaryKeys("shop", null, "orders"), "COLUMN_NAME"), List.of("order_id", "seller_id"));
    }

    static List<String> listValues(ResultSet rows, String column) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(column));
        }
        Collections.sort(values);
        return values;
    }

    static void requireEqual(Object actual, Object expected) {
        if (!Objects.deepEquals(actual, expected)) {
            throw new AssertionError("actual " + actual + ", expected " + expected);
        }
    }
}
