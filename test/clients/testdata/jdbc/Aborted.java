import java.sql.*;

/** Usage: java Aborted.java JDBC_URL. The driver sends COMMIT and ROLLBACK only if the status flags show a transaction. */
public class Aborted {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0], "root", "");
             Connection other = DriverManager.getConnection(arguments[0], "root", "")) {
            connection.setAutoCommit(false);
            Statement statement = connection.createStatement();
            abort(statement, other);
            connection.rollback();
            statement.execute("INSERT INTO entries VALUES (3)");
            connection.commit();

            abort(statement, other);
            try {
                connection.commit();
            } catch (SQLException error) {
                System.out.println("commit " + error.getErrorCode());
            }
        }
    }

    static void abort(Statement statement, Connection other) throws SQLException {
        statement.execute("INSERT INTO entries VALUES (1)");
        statement.execute("SELECT total FROM counters WHERE id = 1");
        other.createStatement().execute("UPDATE counters SET total = total + 1 WHERE id = 1");
        try {
            statement.execute("UPDATE counters SET total = 0 WHERE id = 1");
        } catch (SQLException error) {
            System.out.println("update " + error.getErrorCode());
        }
        statement.execute("DO 1"); // Its response replaces the driver's status flags.
    }
}
